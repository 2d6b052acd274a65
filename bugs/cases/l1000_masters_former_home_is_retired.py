"""After an orderly `retire-node`, acknowledged keys and their tokens must still outlive one disk."""

from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Client, Faults, Key, Shape, bug, deploy, links

SHAPE = Shape(
    {"west": ["alice"], "east": ["bob"], "north": (), "south": ()},
    links("west-north west-south north-east south-east north-south hub-north hub-south hub-east", 200),
)


@contextmanager
def after_a_lost_disk(node: str, control: bool) -> Iterator[tuple[Client, Client, list[Key]]]:
    """In the control, west stays. So it does if its removal is refused."""
    with deploy(SHAPE) as net:
        alice = net.caller("alice")
        alice.token = "first"
        keys = alice.issue("bob")
        net.must("move", "alice", "--node", "south")
        if not control and net.admin("retire-node", "west").returncode == 0:
            net.kill("west")
        net.wait_for_clean_status()

        net.kill(node)
        net[node].wipe()
        net.start(node)
        net.settle(node)
        yield alice, net.caller("bob"), keys


@bug("L1000", "fixed", seconds=20)
def the_slaves_node_loses_its_disk(control: bool) -> Faults:
    with after_a_lost_disk("east", control) as (_, bob, keys):
        if (outcome := bob.collect("alice", keys)) != "ok":
            yield f"Bob got {outcome} for an acknowledged key"


@bug("L1000", "fixed", seconds=20)
def the_new_home_loses_its_disk(control: bool) -> Faults:
    with after_a_lost_disk("south", control) as (alice, _, keys):
        if (reply := alice.insist("bob", "enc_keys")).keys != keys:
            yield f"the retry got {'other keys' if reply.keys else reply.outcome}"
