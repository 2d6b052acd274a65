"""A batch that was refused must not go on taking the links' key.

Two normal pairs use a quarter of what the links make. A critical master asks five times for a batch that the links do
not hold, and never again. The pairs must be served from 8 s later, which allows 2 s to notice, and the 4 s that links
keep for critical stocks.
"""

import asyncio
import time

from bugs.rig import Faults, Net, bug, rekeys_on_schedule, small, tally, up
from bugs.rig.load import Call


async def play(net: Net) -> tuple[list[Call], list[Call]]:
    alice, bob = net.client("alice"), net.client("bob")
    steady = asyncio.gather(rekeys_on_schedule(alice, bob, 20, 35), rekeys_on_schedule(bob, alice, 20, 35))
    await asyncio.sleep(5)
    large = await rekeys_on_schedule(net.client("ledger"), net.client("vault"), 1, 5, {"number": 128, "size": 8192})
    out, back = await steady
    return out + back, large


@bug("P5", "open", "shortage", seconds=47)
def after_the_last_request() -> Faults:
    with up(small(20, ["alice", {"name": "ledger", "priority": "critical"}], ["bob", "vault"])) as net:
        time.sleep(8)
        steady, large = asyncio.run(play(net))
        if refused := [call for call in steady if call.outcome != "ok" and call.began > large[-1].began + 8]:
            yield f"over 8 s after the last large request, small ones got {tally(refused)}"
