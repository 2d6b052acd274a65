"""A far device that is slow over each call supplies its link again after one that it never answers (DEV7)."""

import time
from typing import Any

from bugs.rig import Answer, Devices, Faults, bug, deploy, pair, wait_for

KBPS, CALL_S = 8, 2.6
NEEDED = KBPS * 1000 / 256 * CALL_S
"""The keys that a call must fetch to keep up with the link."""
CALLS = 7


class SlowAtTheFarEnd(Devices):
    """It takes as long over any number of keys."""

    def __init__(self, hangs: bool) -> None:
        self.hangs, self.is_past = hangs, False
        self.batches: list[int] = []
        """Those after its first large one."""
        super().__init__(KBPS)

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        if verb == "dec_keys":
            count = len(query.get("key_IDs", [query]))
            if self.is_past:
                self.batches.append(count)
            elif count >= NEEDED / 2:
                self.is_past = True
                if self.hangs:
                    time.sleep(11)
                    return None
            time.sleep(CALL_S)
        return super().answer(end, verb, query)


@bug("S3743", "open", "keys a call to keep up", seconds=45)
def after_one_silent_call(control: bool) -> Faults:
    """In the control it answers that call too."""
    devices = SlowAtTheFarEnd(hangs=not control)
    with deploy(pair(devices)):
        wait_for("further calls", lambda: len(devices.batches) >= CALLS, 120)
        if max(devices.batches) < NEEDED / 2:
            yield f"the device is asked for {devices.batches}, and needs {NEEDED:.0f} keys a call to keep up"
