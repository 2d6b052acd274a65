"""A node copes with a small store (docs/devices.md).

Both devices of a 40 kbit/s link hold 100 keys, so the far one keeps only the newest 100 that its node has yet to fetch.
In the control it keeps all. The link idles for 10 s, and then a pair asks for 30% of its rate.
"""

import time
from collections import Counter

from bugs.rig import Devices, Faults, Key, bug, deploy, paced, pair, rekey
from bugs.rig.stalls import Stalls


@bug("S20", "fixed", seconds=43)
def stops_the_link(control: bool) -> Faults:
    class Small(Devices):
        capacity = 100

        def take(self, count: int) -> list[Key]:
            keys = super().take(count)
            if not control:
                self.waiting = dict(list(self.waiting.items())[-self.capacity :])
            return keys

    with Stalls() as stalls, deploy(pair(Small(40)), hosts=2) as net:
        alice, bob = net.client("alice"), net.client("bob")
        alice.issue("bob")
        time.sleep(10)
        seen = Counter(stalls.around(lambda: rekey(alice, bob, number=12)) for _ in paced(4, 30))
        if set(seen) != {"ok"}:
            yield f"rekeys got {dict(seen)}"
