"""A node copes with "a small store at either end" (docs/devices.md).

The first end's device holds 100,000 keys. The second end's holds 100, says so, and drops the oldest. In the control
both hold 100. The link idles for 10 s, and then a pair asks for 30% of its rate.
"""

import time
from collections import Counter

from bugs.rig import Answer, Devices, Faults, Key, bug, deploy, paced, pair, rekey
from bugs.rig.stalls import Stalls


@bug("S39", "fixed", seconds=35)
def stops_the_link(control: bool) -> Faults:
    class SmallFarEnd(Devices):
        capacity = 100 if control else 100_000

        def take(self, count: int) -> list[Key]:
            keys = super().take(count)
            self.waiting = dict(list(self.waiting.items())[-100:])
            return keys

        def status(self, end: int) -> Answer:
            small = {"max_key_count": 100, "stored_key_count": len(self.waiting)}
            return 200, super().status(end)[1] | (small if end else {})

    with Stalls() as stalls, deploy(pair(SmallFarEnd(40)), hosts=2) as net:
        alice, bob = net.client("alice"), net.client("bob")
        time.sleep(10)
        seen = Counter(stalls.around(lambda: rekey(alice, bob, number=12)) for _ in paced(4, 20))
        if set(seen) != {"ok"}:
            yield f"rekeys got {dict(seen)}, and {net['west'].total('link_intake'):.0f} bytes were taken in"
