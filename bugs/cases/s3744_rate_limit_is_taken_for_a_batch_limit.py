"""A far device that limits its rate of requests supplies its link, also when there is a backlog (DEV2)."""

import time
from statistics import median
from typing import Any

from bugs.rig import Answer, Devices, Faults, bug, deploy, now, pair, rekey, wait_for

KBPS, GAP_S = 8, 0.2
NEEDED = KBPS * 1000 / 256 * GAP_S
"""The keys that a call must fetch to keep up with the link. It may fetch 128."""
CALLS = 30


class RateLimited(Devices):
    """It serves five `dec_keys` a second."""

    def __init__(self, refuses: bool) -> None:
        self.refuses, self.free_at = refuses, 0.0
        self.batches: list[int] = []
        """Those that it has served."""
        super().__init__(KBPS)

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        if verb == "dec_keys":
            if (early := self.free_at - now()) > 0 and self.refuses:
                return 429, {"message": "too many requests"}
            time.sleep(max(0, early))
            self.free_at = now() + GAP_S
            self.batches.append(len(query.get("key_IDs", [query])))
        return super().answer(end, verb, query)


@bug("S3744", "open", "keys a call to keep up", seconds=20)
def with_a_backlog(control: bool) -> Faults:
    """In the control an early request waits for its turn, and is not refused."""
    devices = RateLimited(refuses=not control)
    with deploy(pair(devices)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        wait_for("a rekey", lambda: rekey(alice, bob) == "ok")
        with devices.lock:
            devices.stored += 10_000
            devices.batches.clear()
        wait_for("further calls", lambda: len(devices.batches) >= CALLS, 120)
        if (usual := median(devices.batches)) < NEEDED:
            yield f"the device usually serves {usual:.0f}, and needs {NEEDED:.0f} keys a call to keep up"
