"""A machine refuses excess `enc_keys`, rather than serve them all late (docs/api.md). So must a gateway.

Both networks share one core. The rate doubles until under half of the rekeys are served in time.
"""

import asyncio
import os

from bugs.rig import Faults, bug, rekey, stage, tally, wait_for
from bugs.rig.gateways import joined
from bugs.rig.load import misses, rekeys_on_schedule
from bugs.rig.tools import allow_many_files

STEP_S = 3


@bug("P2201", "by-timing", "past its capacity", seconds=30, cores=2)
def on_one_core() -> Faults:
    allow_many_files()
    with joined() as (ours, theirs):
        alice, zoe = ours.client("alice"), theirs.client("zoe")
        nodes_core, own_core = sorted(os.sched_getaffinity(0))[:2]
        for machine in [*ours.machines.values(), *theirs.machines.values()]:
            machine.pin(nodes_core)
        os.sched_setaffinity(0, [own_core])

        def served_per_s(hertz: int) -> float:
            calls = asyncio.run(rekeys_on_schedule(alice, zoe, hertz, STEP_S))
            print(f"{hertz} a second:", tally(calls))
            return (len(calls) - misses(calls)) / STEP_S

        hertz, best = 20, 0.0
        while (served := served_per_s(hertz)) > hertz / 2:
            hertz, best = 2 * hertz, max(best, served)
            stage(hertz < 1000, "one core is too little")
        wait_for("service once the load has gone", lambda: rekey(alice, zoe) == "ok")
        if served < best / 3:
            yield f"past its capacity of {best:.0f} rekeys a second, it served {served:.0f} of {hertz} in time"
