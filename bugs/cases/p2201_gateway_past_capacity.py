"""Once keys queue at the gateways, further `enc_keys` get `overloaded` (docs/gateways.md).

Only the far network is short of CPU, so the master's node has no queue of its own to refuse by.
"""

import asyncio
import signal
import time

from bugs.rig import Background, Faults, bug, rekey, tally, wait_for
from bugs.rig.gateways import joined
from bugs.rig.load import rekeys_on_schedule
from bugs.rig.tools import allow_many_files

RATES = [300, 150, 600] * 10
"""Rekeys a second. Whatever the host's speed, some are a few times what the far network can take."""


@bug("P2201", "fixed", seconds=100, cores=2)
def a_far_network_that_cannot_keep_up() -> Faults:
    allow_many_files()
    with joined() as (ours, theirs):
        alice, zoe = ours.client("alice"), theirs.client("zoe")

        def ration() -> str:
            theirs.signal(signal.SIGSTOP, *theirs.machines)
            time.sleep(0.009)
            theirs.signal(signal.SIGCONT, *theirs.machines)
            time.sleep(0.001)
            return "ok"

        for hertz in RATES:
            wait_for("service with no load", lambda: rekey(alice, zoe) == "ok")
            with Background(1000, ration):
                calls = asyncio.run(rekeys_on_schedule(alice, zoe, hertz, 2))
            print(f"{hertz} a second:", tally(calls))
            if sum(call.outcome == "overloaded" for call in calls) >= len(calls) / 10:
                return
        yield "the excess was never refused as overloaded"
