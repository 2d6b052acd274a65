"""A site with a standby loses a machine with no missed rekey (docs/standbys.md), also where round trips take milliseconds.

Lines take 1 ms, so the stock counts as near. They slow down to 10 ms, as between hosts that have become busy, and the
active machine is paused. Alice turns to the standby at once. This is done four times. In the control lines slow down to 2 ms.
"""

import signal
import time
from dataclasses import replace
from functools import partial

from bugs.rig import Background, Faults, bug, bundle, diamond, now, paths, rekey, stage
from bugs.rig.lines import Lines
from bugs.rig.load import PROMISED_S

QUICK_S, SLOW_S = 0.002, 0.010


@bug("P2431", "by-timing", "first rekey", seconds=40, cores=2)
def first_key_after_a_pause(control: bool) -> Faults:
    with bundle(replace(diamond(standbys=["west"]), links=paths(200, "north", "south", "centre"))) as net:
        lines = Lines(net)

        def set_lines(round_trip_s: float) -> None:
            for line in lines.lines.values():
                line.round_trip_s = round_trip_s

        set_lines(QUICK_S / 2)
        net.install_all()
        net.wait_for_clean_status()
        bob, took = net.client("bob"), list[float]()
        for turn in range(4):
            net.settle()
            active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
            alice, at_heir = net.client("alice", active), net.client("alice", standby)
            at_heir.connect()
            with Background(50, partial(rekey, alice, bob)):
                time.sleep(4)
            stage(net[active].is_active() and net[standby].total("covered"), "the roles stay as they are")
            set_lines(QUICK_S if control else SLOW_S)
            at_heir.token = f"call-{turn}"
            net.signal(signal.SIGSTOP, active)
            began, keys = now(), at_heir.issue("bob")
            if (outcome := bob.collect("alice", keys)) != "ok":
                yield f"the heir's key gets {outcome}"
            took.append(now() - began)
            set_lines(QUICK_S / 2)
            net.signal(signal.SIGCONT, active)
            time.sleep(1)
        print("ms:", *(f"{1000 * it:.0f}" for it in took))
        if late := [it for it in took if it > PROMISED_S]:
            yield f"the heir's first rekey was late {len(late)} times of {len(took)}, and took up to {1000 * max(late):.0f} ms"
