"""`delivered` outlives any number of disks that are lost one at a time (docs/storage.md#the-audit-trail)."""

from bugs.rig import (
    Faults,
    Key,
    Net,
    Shape,
    bug,
    deploy,
    links,
    stage,
    wait_for,
    within,
)

MESH = "west-north north-east west-south south-east north-south west-fifth fifth-east"
SHAPE = Shape({"west": ["alice"], "east": ["bob"], "north": (), "south": (), "fifth": ()}, links(MESH, 100))


def holders(net: Net, key: Key) -> set[str]:
    """The running machines that have its `delivered`, or a copy."""

    def has_it(node: str) -> bool:
        export = net.run("audit export", "--node", node).stdout
        return any(key["key_ID"] in entry and '"delivered' in entry for entry in export.split("},{"))

    return {node for node in net.nodes if net[node].is_alive() and has_it(node)}


def deliver(net: Net) -> tuple[Key, str]:
    """Returns the key, and the recorder that has the copy."""
    wait_for("the first comparisons", lambda: all(comparisons(net, node) for node in net.nodes))
    keys = net.caller("alice").issue("bob")
    stage(net.caller("bob").collect("alice", keys) == "ok", "the key was not collected")
    wait_for("the entry and its copy", lambda: len(holders(net, keys[0])) > 1)
    copies = holders(net, keys[0]) - {"east"}
    stage(len(copies) == 1, f"{copies} have copies")
    return keys[0], min(copies)


def comparisons(net: Net, node: str) -> int:
    return net[node].log.read_text().count("the audit trail has been compared")


def lose_disk(net: Net, node: str) -> None:
    net.kill(node)
    before = comparisons(net, node)
    net[node].wipe()
    net.start(node)
    net.settle(node)
    wait_for(f"{node} to compare its trail", lambda: comparisons(net, node) > before)


@bug("L3550", "open", "no trail says who collected", seconds=30)
def of_a_revoked_slave(control: bool) -> Faults:
    """In the control Bob is not revoked."""
    with deploy(SHAPE) as net:
        key, recorder = deliver(net)
        if not control:
            net.must("revoke", "bob")
        lose_disk(net, "east")
        lose_disk(net, recorder)
        if not within(5, lambda: holders(net, key)):
            yield "no trail says who collected the key"


@bug("L3551", "open", "no trail says who collected", seconds=45)
def after_a_dead_recorder_is_retired(control: bool) -> Faults:
    """In the control it returns with an empty disk."""
    with deploy(SHAPE) as net:
        key, recorder = deliver(net)
        if control:
            lose_disk(net, recorder)
        else:
            net.kill(recorder)
            wait_for("the retirement", lambda: net.admin("retire-node", recorder).returncode == 0)
            net.wait_for_clean_status()
        within(15, lambda: len(holders(net, key)) > 1)
        lose_disk(net, "east")
        if not within(5, lambda: holders(net, key)):
            yield "no trail says who collected the key"


@bug("L3551", "open", "no trail says who collected", seconds=45)
def after_a_dead_standby_is_removed() -> Faults:
    with deploy(Shape(SHAPE.apps, SHAPE.links, ["east"])) as net:
        key, other = deliver(net)
        stage(other == "east.standby", f"{other} has the second entry")
        net.kill(other)
        wait_for("the removal", lambda: net.admin("remove-standby", "east").returncode == 0)
        del net.machines[other]
        net.wait_for_clean_status()
        within(15, lambda: len(holders(net, key)) > 1)
        lose_disk(net, "east")
        if not within(5, lambda: holders(net, key)):
            yield "no trail says who collected the key"
