"""Keys survive one lost disk at a time (docs/threat-model.md#the-fault-budget), wherever their master used to live.

Alice has been to the leaf and is back at west, and the leaf's links are retired. All that is before her key is issued.
In the control she has never moved.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Faults, Key, Net, Shape, bug, deploy, links, within

SHAPE = Shape(
    {"west": ["alice"], "east": [{"name": "bob", "refuse_single_path": True}], "leaf": ()},
    links("west-north west-south north-east south-east north-south north-leaf", 200),
)


def lose_disk(net: Net, name: str) -> None:
    net.kill(name)
    net[name].wipe()
    net.start(name)
    net.settle(name)


@contextmanager
def after_easts_disk_is_lost(control: bool) -> Iterator[tuple[Net, list[Key]]]:
    with deploy(SHAPE) as net:
        if not control:
            net.must("move", "alice", "--node", "leaf")
            net.must("move", "alice", "--node", "west")
        net.must("retire-link", "north", "leaf")
        alice = net.caller("alice")
        alice.token = "the call"
        keys = alice.issue("bob")
        lose_disk(net, "east")
        yield net, keys


@bug("L1310", "fixed", seconds=35)
def when_the_other_disk_is_lost_later(control: bool) -> Faults:
    with after_easts_disk_is_lost(control) as (net, keys):
        within(15, lambda: "one-copy" in net["west"].alarms())
        lose_disk(net, "west")
        if (outcome := net.caller("bob").collect("alice", keys)) != "ok":
            yield f"the key got {outcome}"


@bug("L1310", "fixed", seconds=35)
def when_the_slave_first_calls_by_skip(control: bool) -> Faults:
    with after_easts_disk_is_lost(control) as (net, keys):
        bob, path = net.caller("bob"), f"/key/{keys[0]['key_ID'].replace('-', '')}?remoteSystemID=alice"
        if not within(20, lambda: bob.ask("GET", path).status == 200):
            yield "with every machine running, the key is still refused after 20 s"
