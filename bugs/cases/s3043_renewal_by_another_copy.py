"""A copy of the directory that has pulled can change every machine (docs/operations.md#several-operators)."""

from bugs.rig import Faults, bug, deploy, diamond, stage


@bug("S3043", "fixed", seconds=10)
def while_its_node_was_down(control: bool) -> Faults:
    """The first copy renews `west` while that is down. In the control it also runs `sync` once `west` is back."""
    with deploy(diamond()) as net:
        second = net.second_directory()
        net.stop("west")
        stage(net.admin("renew", "--node", "west").returncode == 1, "the renewal reached a stopped node")
        net.start("west")
        net.settle()
        if control:
            net.must("sync")
        net.admin("pull", dir=second)
        net.admin("add-link", "west", "east", "--kbps", 20, dir=second)
        if (done := net.admin("sync", dir=second)).returncode:
            yield f"with every machine up, sync exits with {done.returncode}: {done.stderr.strip()}"
        if all(device["peer"] != "east" for device in net["west"].settings()["device"]):
            yield "west's node.toml lacks the new link's device"
