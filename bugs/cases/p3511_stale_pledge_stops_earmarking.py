"""An heir starts with bound keys (docs/protocol.md), also if their stock was once far.

The lines to east take 40 ms for a while, and are then quick again. The active machine is paused 8 s later, and the heir
must serve with no shipment. In the control the lines never slow down.
"""

import signal
import time
from dataclasses import replace
from functools import partial

from bugs.rig import Background, Faults, bug, bundle, diamond, paths, rekey, stage
from bugs.rig.lines import Lines


@bug("P3511", "open", "had no key", seconds=35, cores=2)
def after_a_far_spell(control: bool) -> Faults:
    with bundle(replace(diamond(standbys=["west"]), links=paths(200, "north", "south", "centre"))) as net:
        lines = Lines(net)
        net.install_all()
        net.wait_for_clean_status()
        active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
        alice, bob = net.client("alice", active), net.client("bob")
        with Background(50, partial(rekey, alice, bob)):
            time.sleep(2)
            lines.set("east", round_trip_s=0 if control else 0.04)
            time.sleep(5)
            lines.set("east")
            time.sleep(8)
        stage(net[active].is_active() and net[standby].total("covered"), "the roles stay as they are")
        net.signal(signal.SIGSTOP, active)
        stage(bob.collect("alice", net.client("alice", standby).issue("bob")) == "ok", "the heir serves")
        time.sleep(1.5)  # for its metrics
        if shipments := net[standby].total("urgent_shipments_total"):
            yield f"the heir had no key, and its call waited for {shipments:.0f} shipments"
