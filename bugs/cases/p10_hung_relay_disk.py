"""While a surviving path has ample key, requests are served within 200 ms.

Two paths make 30 kbit/s each, and their reserves are full. A pair asks for 16 kbit/s, in batches of varying size. North's
syncs hang. South alone can carry the pair, so no call may be refused. The control kills north instead.
"""

import random
import time

from bugs.rig import (
    Background,
    Faults,
    bug,
    diamond,
    misses,
    now,
    rekey,
    stage,
    tally,
    up,
)


@bug("P10", "open", "shortage", seconds=75, cores=2, programs=["cc"])
def refuses_calls_on_the_other_path(control: bool) -> Faults:
    with up(diamond(), shim=True) as net:
        net.set_limits(*net.nodes, reserve_s=20)
        time.sleep(25)
        alice, bob, dice = net.client("alice"), net.client("bob"), random.Random(1)
        with Background(
            4, lambda: rekey(alice, bob, number=dice.randint(1, 6), size=8 * dice.randint(32, 256))
        ) as load:
            time.sleep(5)
            stage(all(call.outcome == "ok" for call in load.calls), f"before the fault: {tally(load.calls)}")
            if control:
                net.kill("north")
            else:
                net["north"].delay_syncs(-1)
            began = now()
            time.sleep(40)
        if misses(calls := load.since(began + 10)):
            yield f"from 10 to 40 s after the fault: {tally(calls)}"
