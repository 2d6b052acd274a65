"""`issued` and `delivered` outlive disks that are lost one at a time (docs/storage.md#the-audit-trail)."""

import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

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

MESH = links("west-north north-east west-south south-east north-south west-fifth fifth-east", 300)


def shape(standbys: Sequence[str] = (), recovery: str | None = None) -> Shape:
    bob = {"name": "bob", "recovery": recovery}
    return Shape({"west": ["alice"], "east": [bob], "north": (), "south": (), "fifth": ()}, MESH, standbys)


def holders(net: Net, key: Key) -> set[str]:
    """The running machines that have its `delivered`, or a copy of that."""

    def has_it(name: str) -> bool:
        blocks = map(json.loads, net.run("audit export", "--node", name).stdout.splitlines())
        entries = [entry.get("key", {}) for block in blocks for entry in block.get("entries", [])]
        return any(it.get("id") == key["key_ID"] and it["event"].startswith("delivered") for it in entries)

    return {name for name in net.nodes if net[name].is_alive() and has_it(name)}


def rekey_at(net: Net, node: str) -> Key:
    keys = net.caller("alice").issue("bob")
    stage(net.caller("bob", node).collect("alice", keys) == "ok", "the key was not collected")
    return keys[0]


def recorded_key(net: Net, node: str) -> tuple[Key, str]:
    """With the other machine that has its entry."""
    key = rekey_at(net, node)
    wait_for("a copy of the entry", lambda: holders(net, key) - {node})
    return key, min(holders(net, key) - {node})


def stop_witness(net: Net, name: str, node: str) -> None:
    """Ends once the node has all its voters again. With two of three down it could name no recorder."""
    line = f'"{name}.standby" now votes'
    before = net[node].log.read_text().count(line)
    net.stop(name)
    wait_for(f"{name}.standby to vote", lambda: net[node].log.read_text().count(line) > before)


@contextmanager
def comparing(net: Net, *names: str) -> Iterator[None]:
    """Ends once each of these machines has said anew that it has compared its trail."""

    def count(name: str) -> int:
        return net[name].log.read_text().count("the audit trail has been compared")

    before = {name: count(name) for name in names}
    yield
    wait_for(f"{names} to compare their trails", lambda: all(count(it) > before[it] for it in names))


def empty(net: Net, name: str) -> None:
    net.kill(name)
    net[name].wipe()
    net.start(name)


def lose_disks_in_turn(net: Net, key: Key, *names: str) -> Faults:
    for name in names:
        with comparing(net, name):
            empty(net, name)
    if not holders(net, key):
        yield "no trail has the key as delivered"


@bug("L3720", "fixed", seconds=40)
def a_recorders_standby_is_removed(control: bool) -> Faults:
    """In the control that machine returns with an empty disk instead."""
    with deploy(shape(["west", "north", "south", "fifth"])) as net:
        stopped: list[str] = []
        key, recorder = recorded_key(net, "east")
        while not recorder.endswith(".standby"):
            stage(len(stopped) < 4, "no second machine becomes the recorder")
            stop_witness(net, recorder, "east")
            stopped.append(recorder)
            key, recorder = recorded_key(net, "east")
        with comparing(net, *stopped):
            net.start(*stopped)
        net.settle()
        stage(holders(net, key) == {"east", recorder}, "a third machine has the entry")

        net.kill(recorder)
        if control:
            yield from lose_disks_in_turn(net, key, recorder, "east")
            return
        del net.machines[recorder]
        with comparing(net, *net.nodes):
            net.must("remove-standby", recorder.removesuffix(".standby"))
        yield from lose_disks_in_turn(net, key, "east")


@bug("L3721", "fixed", seconds=45)
def a_key_is_collected_at_a_recovery_node(control: bool) -> Faults:
    """In the control the slave is brought home before the disks are lost."""
    with deploy(shape(recovery="north")) as net:
        net.kill("east")
        # So that north's recorder is not the slave's home.
        recorded_key(net, "north")
        with comparing(net, "east"):
            net.start("east")
        key, recorder = recorded_key(net, "north")
        stage(holders(net, key) == {"north", recorder} and recorder != "east", "the slave's home has the entry")
        if control:
            net.must("evacuate", "east", "--back")
        yield from lose_disks_in_turn(net, key, "north", recorder)


@bug("L3723", "fixed", seconds=45)
def a_standby_is_away(control: bool) -> Faults:
    """In the control the node has no standby. No log says when the recorder has asked east, so it gets 15 s."""
    with deploy(shape([] if control else ["east"])) as net:
        if not control:
            net.stop("east.standby")
        key, recorder = recorded_key(net, "east")
        empty(net, recorder)
        within(15, lambda: recorder in holders(net, key))
        empty(net, "east")
        with comparing(net, "east"):
            if not control:
                net.start("east.standby")
        if not holders(net, key):
            yield "no trail has the key as delivered"
