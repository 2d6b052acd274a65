"""No key is issued more than 3 s after its slave's node has failed (docs/threat-model.md#delivery).

West's standby is paused when its partner dies, so it reads that machine's last words late. In the control it runs on.
"""

import signal
import time

from bugs.rig import Faults, Net, Shape, bug, bundle, links, paced, paths, rekey, within
from bugs.rig.lines import Lines

RELAYS = ["north", "south", "third"]
SHAPE = Shape({"west": ["alice"], "east": ["bob"]}, paths(300, *RELAYS) + links("north-south south-third", 300), ["west"])


def issued_late(net: Net, control: bool) -> int:
    alice, bob = net.client("alice"), net.client("bob")
    for _ in paced(20, 2):
        rekey(alice, bob)
    net.settle()
    active, standby = sorted(net.machines_of("west"), key=lambda it: not net[it].is_active())
    alice = net.client("alice", standby)
    alice.call("bob", "status")
    # While its witnesses are paused, the active machine cannot drop its standby.
    net.signal(signal.SIGSTOP, *RELAYS, "east", *[standby] * (not control))
    time.sleep(0.1)
    net.kill(active)
    net.signal(signal.SIGCONT, *RELAYS)
    time.sleep(4)
    net.signal(signal.SIGCONT, standby)
    within(3, net[standby].is_active)
    issued = sum(bool(alice.call("bob", "enc_keys").keys) for _ in paced(10, 1))
    net.signal(signal.SIGCONT, "east")
    net.start(active)
    net.settle()
    return issued


@bug("P4180", "open", "were issued for a node that", seconds=25)
def after_a_late_takeover(control: bool) -> Faults:
    """A stall of the host can use up the trust, so it has several tries."""
    with bundle(SHAPE) as net:
        Lines(net).set("east", round_trip_s=0.2)
        net.install_all()
        net.wait_for_clean_status()
        for _ in range(4):
            if issued := issued_late(net, control):
                yield f"{issued} keys were issued for a node that had been silent for over 4 s"
                return
