"""No node retires with the only copy of a key that is still needed (docs/operations.md).

A key between two applications of west waits for its slave. East, which holds its mask, is retired, and west loses its disk.
In the controls east stays.
"""

import time

from bugs.rig import Faults, Key, Net, bug, deploy, diamond

LOST = "the slave got catching_up"
SHAPE = diamond(200, west=("alice", "anna"), east=())


def waiting_key(net: Net) -> list[Key]:
    """A run's first call may come before east has stored a mask."""
    alice = net.caller("alice")
    alice.issue("anna")
    time.sleep(1)
    return alice.issue("anna")


def retire_east(net: Net) -> None:
    """A refusal would be right too, and then east goes on running."""
    net.admin("retire-node", "east")
    time.sleep(3)


def collect(net: Net, key: list[Key]) -> Faults:
    if (outcome := net.caller("anna").collect("alice", key)) != "ok":
        yield f"the slave got {outcome} for 20 s"


@bug("L100", "fixed", LOST, seconds=45)
def with_no_node_to_follow_it(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        key = waiting_key(net)
        if not control:
            retire_east(net)
        net.kill("west")
        net["west"].wipe()
        net.start("west")
        yield from collect(net, key)


@bug("L100", "fixed", LOST, seconds=45)
def while_it_has_the_only_copy(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        key = waiting_key(net)
        net.kill("west")
        net["west"].wipe()
        if not control:
            retire_east(net)
        net.start("west")
        yield from collect(net, key)
