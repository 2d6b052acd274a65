"""The record of who got a key outlives one lost disk (docs/storage.md#the-audit-trail), also at a node that stays busy.

East delivers keys while it is cut off. It then serves 100 rekeys a second, 30 ms from the rest. The control has no such load.
"""

import asyncio
import time

from bugs.rig import Faults, bug, bundle, rekeys_on_schedule, sites, stage, tally
from bugs.rig.lines import Lines

WELL_FOR_S = 30


@bug("L1214", "fixed", seconds=60)
def after_a_cut(control: bool) -> Faults:
    with bundle(sites(2000, east=["bob", "bea"])) as net:
        lines = Lines(net)
        net.install_all()
        net.wait_for_clean_status()
        alice, bob = net.client("alice"), net.client("bob")
        batches = [alice.issue("bob", number=100) for _ in range(20)]
        time.sleep(3)
        lines.set("east", is_cut=True)
        stage(all(bob.collect("alice", keys) == "ok" for keys in batches), "east serves while it is cut off")
        time.sleep(2)
        lines.set("east", round_trip_s=0.03)

        async def serve_and_die() -> None:
            asyncio.get_running_loop().call_later(WELL_FOR_S, net.kill, "east")
            print(tally(await rekeys_on_schedule(net.client("bea"), alice, 1 if control else 100, WELL_FOR_S + 2)))

        asyncio.run(serve_and_die())
        net["east"].wipe()
        net.start("east")
        net.settle()
        entered = {entry["id"] for entry in net.trail("--slave", "bob") if entry["event"].startswith("delivered")}
        if lost := sum(key["key_ID"] not in entered for keys in batches for key in keys):
            yield f"no trail says that bob got {lost} of his keys, although the cut ended {WELL_FOR_S} s before the loss"
