"""No key is issued more than 3 s after its slave's node has failed (docs/threat-model.md#delivery).

East is far, so west's ready keys are pledged to its standby. In the control the roles do not change.
"""

import signal
import time

from bugs.rig import Faults, Shape, bug, bundle, links, paced, paths, rekey, wait_for
from bugs.rig.lines import Lines

LINKS = paths(300, "north", "south", "third") + links("north-south south-third", 300)
SHAPE = Shape({"west": ["alice"], "east": ["bob"]}, LINKS, ["west"])


@bug("P3726", "open", "were issued for a node that", seconds=25)
def after_a_takeover(control: bool) -> Faults:
    with bundle(SHAPE) as net:
        Lines(net).set("east", round_trip_s=0.02)
        net.install_all()
        net.wait_for_clean_status()
        alice, bob = net.client("alice"), net.client("bob")
        for _ in paced(20, 4):
            rekey(alice, bob)
        time.sleep(1)
        net.settle()
        net.signal(signal.SIGSTOP, "east")
        time.sleep(5)
        wait_for("a refusal", lambda: alice.call("bob", "enc_keys").outcome == "peer_unreachable")
        net.settle("west", "west.standby")
        active, standby = sorted(net.machines_of("west"), key=lambda it: not net[it].is_active())
        if not control:
            net.kill(active)
        alice = net.client("alice", standby)
        if issued := sum(bool(alice.call("bob", "enc_keys").keys) for _ in paced(10, 5)):
            yield f"{issued} keys were issued for a node that had been silent for over 5 s"
