"""A node copes with keys that reach the far end up to 2.5 s late, and with a small store at either end (docs/devices.md).

The devices make 20 kbit/s, and Alice asks for 60% of that. Keys reach the far end 2 s after they are drawn, and it holds 100.
In the control the near end holds only 100 too.
"""

import time
from collections import Counter
from typing import Any

from bugs.rig import Answer, Devices, Faults, bug, deploy, now, paced, pair, rekey
from bugs.rig.stalls import Stalls

LATE_S, FAR_KEYS = 2, 100


class Late(Devices):
    def status(self, end: int) -> Answer:
        far = {"stored_key_count": len(self.arrived()), "max_key_count": FAR_KEYS}
        return 200, super().status(end)[1] | (far if end else {})

    def arrived(self) -> list[str]:
        """The far store, which drops its oldest keys."""
        there = [id for id, (drawn, _) in self.waiting.items() if now() >= drawn + LATE_S]
        for id in there[:-FAR_KEYS]:
            del self.waiting[id]
        return there[-FAR_KEYS:]

    def dec_keys(self, wanted: list[str]) -> Answer:
        not_here: dict[str, Any] = {"message": "not here"}
        return super().dec_keys(wanted) if set(wanted) <= set(self.arrived()) else (400, not_here)


@bug("P44", "fixed", seconds=35)
def only_the_far_store_is_small(control: bool) -> Faults:
    devices = Late(20)
    if control:
        devices.capacity = FAR_KEYS
    with Stalls() as stalls, deploy(pair(devices), hosts=2) as net:
        alice, bob = net.client("alice"), net.client("bob")
        time.sleep(12)
        seen = Counter(stalls.around(lambda: rekey(alice, bob, number=11)) for _ in paced(4, 20))
        if set(seen) != {"ok"}:
            yield f"rekeys got {dict(seen)}, while {devices.stored:.0f} keys wait in the device"
