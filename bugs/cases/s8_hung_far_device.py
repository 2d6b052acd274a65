"""If one pair of a link's devices fails, the others carry on (docs/devices.md).

Each of two pairs makes 20 kbit/s, and the applications ask for 80% of that. After 3 s one pair's far end stops
answering, or its near end in the control.
"""

import time
from collections import Counter
from typing import Any

from bugs.rig import Answer, Devices, Faults, bug, paced, pair, rekey, up


class Hanging(Devices):
    hung_end: int | None = None

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        if end == self.hung_end:
            time.sleep(30)
            return None
        return super().answer(end, verb, query)


@bug("S8", "open", "shortage", seconds=36)
def stalls_the_other_pair(control: bool) -> Faults:
    sound, hanging = Devices(20.48), Hanging(20.48)
    shape = pair(sound, hanging)
    # No key is made ahead, which would hide a stall.
    sound.kbps = hanging.kbps = 0
    with up(shape) as net:
        sound.kbps = hanging.kbps = 20.48
        alice, bob, seen = net.client("alice"), net.client("bob"), Counter[str]()
        for _ in paced(64, 3):
            rekey(alice, bob)
        hanging.hung_end = 0 if control else 1
        seen.update(rekey(alice, bob) for _ in paced(64, 30))
        if set(seen) != {"ok"}:
            yield f"rekeys got {dict(seen)}, while {sound.stored:.0f} keys wait in the sound pair"
