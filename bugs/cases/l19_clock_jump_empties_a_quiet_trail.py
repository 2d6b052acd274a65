"""If the clock jumps ahead, audit entries go only gradually (docs/storage.md)."""

import time

from bugs.rig import Faults, bug, ring, up


@bug("L19", "open", "are left", seconds=15, programs=["cc"])
def a_month_ahead_for_five_seconds() -> Faults:
    with up(ring(a=["alice"], b=[], c=[]), shim=True) as net:
        for number in range(30):
            net.must("enrol", f"app{number}", "--node", "a")
            # A query folds, so each event gets a block, as it would if they were days apart.
            before = len(net.trail("--node", "a", "--events", "enrolled"))
        net["a"].set_clock(31 * 86_400)
        time.sleep(5)
        net["a"].set_clock(0)
        if (after := len(net.trail("--node", "a", "--events", "enrolled"))) < before / 2:
            yield f"of {before} enrolments, {after} are left"
