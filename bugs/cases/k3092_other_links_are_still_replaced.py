"""A key that is linked to another device stays there when it changes (journal/bugs/K2875.md)."""

import shutil

from bugs.rig import Faults, bug, bundle, keybraid, must, run, scratch, small


@bug("K3092", "fixed", seconds=10, root=True, programs=["mount", "umount"])
def on_a_device_mounted_in_the_folder(control: bool) -> Faults:
    """In the control, the device is mounted elsewhere."""
    with bundle(small()) as net:
        net.install_all()
        net.stop("east")
        beside, device = net["east"].folder / "storage.key", (scratch() if control else net["east"].folder) / "usb"
        device.mkdir()
        must(run("mount", "-t", "tmpfs", "-o", "mode=700", "usb", device))
        beside.symlink_to(shutil.move(beside, device / "storage.key"))
        net.start("east")
        net.settle()
        done = keybraid("storage-key", "--config", net["east"].config)
        run("umount", "--lazy", device)
        if not beside.is_symlink():
            yield f"storage-key exits with {done.returncode}, and the key is now a plain file beside the data"


@bug("K3092", "fixed", seconds=10)
def a_private_key(control: bool) -> Faults:
    """In the control, `node.toml` names the other place."""
    with bundle(small()) as net:
        net.install_all()
        net.stop("east")
        beside = net["east"].folder / "node.key"
        apart = shutil.move(beside, scratch() / "node.key")
        if control:
            for file in net["east"].config, net.dir / "nodes/east/node.toml":
                file.write_text(file.read_text().replace('"node.key"', f'"{apart}"'))
        else:
            beside.symlink_to(apart)
        net.start("east")
        net.settle()
        done = net.admin("renew", "--node", "east")
        if beside.exists() and not beside.is_symlink():
            yield f"renew exits with {done.returncode}, and the private key is now a plain file beside the data"
