"""No key is issued more than 3 s after its slave's node has failed (docs/threat-model.md#delivery).

Alice last asked while east was far, and its line has since become short. In the control it stays long.
"""

import signal
import time

from bugs.rig import Faults, Shape, bug, bundle, links, paced, paths, rekey
from bugs.rig.lines import Lines

LINKS = paths(300, "north", "south", "third") + links("north-south south-third", 300)
SHAPE = Shape({"west": ["alice", "carol"], "east": ["bob"]}, LINKS, ["west"])


def issued_late(control: bool) -> int:
    with bundle(SHAPE) as net:
        lines = Lines(net)
        lines.set("east", round_trip_s=0.04)
        net.install_all()
        net.wait_for_clean_status()
        carol, bob = net.client("carol"), net.client("bob")
        net.client("alice").issue("bob")
        if not control:
            lines.set("east")
        for _ in paced(50, 3):
            rekey(carol, bob)
        net.signal(signal.SIGSTOP, "east")
        time.sleep(4)
        net.settle("west", "west.standby")
        active, standby = sorted(net.machines_of("west"), key=lambda it: not net[it].is_active())
        net.stop(active)
        alice = net.client("alice", standby)
        return sum(bool(alice.call("bob", "enc_keys").keys) for _ in paced(10, 2))


@bug("P4181", "open", "were issued for a node that", seconds=30)
def after_a_hand_over(control: bool) -> Faults:
    """A busy host can make east seem far still, so it has several tries."""
    for _ in range(1 if control else 4):
        if issued := issued_late(control):
            yield f"{issued} keys were issued for a node that had been silent for over 4 s"
            return
