"""`/readyz` gives 503 while a slow disk costs most calls, and 200 once it is quick again (docs/api.md)."""

import asyncio
from collections import Counter

from bugs.rig import Faults, bug, small, stage, up
from bugs.rig.load import rekeys_on_schedule


@bug("W50", "fixed", seconds=15, programs=["cc"])
def syncs_of_150_ms() -> Faults:
    with up(small(), shim=True) as net:
        for sync_ms in 150, 0:
            net["west"].delay_syncs(sync_ms)
            calls = asyncio.run(rekeys_on_schedule(net.client("alice"), net.client("bob"), 50, 4))
            seen = Counter(call.outcome for call in calls)
            serves_most = 2 * seen["ok"] > len(calls)
            stage(serves_most == (sync_ms == 0), f"with syncs of {sync_ms} ms, rekeys got {dict(seen)}")
            if net["west"].is_ready() != serves_most:
                yield f"/readyz is wrong, while rekeys get {dict(seen)}"
