"""`verify` exits with 1 for a trail that is rolled back (docs/storage.md#verify)."""

from bugs.rig import Faults, Net, bug, deploy, sites, wait_for, within

NAME = "west.standby"


def starts(net: Net) -> int:
    return sum(entry["node"] == NAME for entry in net.trail("--events", "started"))


@bug("W1263", "fixed", seconds=30)
def while_its_partner_is_off(control: bool) -> Faults:
    """The control keeps the disk."""
    with deploy(sites(200, standbys=["west"])) as net:
        before = starts(net)
        net.stop(NAME)
        net.stop("west")
        backup = net[NAME].snapshot()
        net.start(NAME)
        wait_for("the start's entry", lambda: starts(net) == before + 1)
        net.stop(NAME)
        if not control:
            net[NAME].restore(backup)
        net.start("west", NAME)
        net.settle()
        is_lost = not within(8, lambda: starts(net) == before + 2)
        if is_lost and within(10, lambda: net.run("audit verify").returncode == 0):
            yield f"an entry of {NAME} has gone, and verify passes its trail"
