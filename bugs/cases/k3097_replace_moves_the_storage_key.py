"""A storage key that `node.toml` keeps on another device is not silently put beside the data (docs/storage.md)."""

import shutil

from bugs.rig import Faults, bug, deploy, scratch, small, wait_for


@bug("K3097", "fixed", seconds=20)
def by_replace(control: bool) -> Faults:
    """The control runs `renew` in its place."""
    with deploy(small()) as net:
        net.stop("east")
        settings = net.dir / "nodes/east/node.toml"
        apart = shutil.move(net["east"].folder / "storage.key", scratch() / "storage.key")
        for file in net["east"].config, settings:
            file.write_text(file.read_text().replace('"storage.key"', f'"{apart}"'))
        net.start("east")
        net.settle()
        tries = [net.must("renew", "--node", "east")] if control else []

        def is_replaced() -> bool:
            tries.append(net.admin("replace", "east"))
            return not tries[-1].returncode

        if not control:
            net.kill("east")
            wait_for("the replacement", is_replaced)
        if str(apart) not in settings.read_text() and "storage" not in tries[-1].stdout + tries[-1].stderr:
            yield "without a word, the new machine's node.toml has its storage key beside the data"
