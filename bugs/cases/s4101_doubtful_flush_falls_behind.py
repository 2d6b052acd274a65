"""A link gets past a backlog that its far device has dropped, if its near device can serve twice what the link makes."""

import time
from typing import Any

from bugs.rig import (
    Answer,
    Devices,
    Faults,
    Key,
    bug,
    deploy,
    pair,
    rekey,
    stage,
    within,
)

KBPS, SECONDS = 20, 40
KEYS_PER_S = KBPS * 1000 / 256
KEPT_S = 20


class FarEndDropsOldKeys(Devices):
    """The far end keeps each key for 20 s, and answers `refusal` for one that it lacks."""

    refusal, failures, has_served = 503, 0, False

    def take(self, count: int) -> list[Key]:
        too_old = max(0, int(self.stored - KEPT_S * KEYS_PER_S))
        keys = super().take(count)
        for key in keys[:too_old]:
            del self.waiting[key["key_ID"]]
        return keys

    def dec_keys(self, wanted: list[str]) -> Answer:
        status, body = super().dec_keys(wanted)
        self.failures += status != 200
        self.has_served |= status == 200
        return status if status == 200 else self.refusal, body

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        answer = super().answer(end, verb, query)
        if answer and end == 0:
            time.sleep(len(answer[1].get("keys", [])) / (2 * KEYS_PER_S))
        return answer


@bug("S4101", "open", "the link is still dry, and its backlog has grown", seconds=55)
def behind_a_near_device_of_twice_the_rate(control: bool) -> Faults:
    """A stall only adds to the backlog. In the control the far end answers 400, and the link takes a minute."""
    devices = FarEndDropsOldKeys(KBPS)
    devices.refusal = 400 if control else 503
    devices.stored = before = (KEPT_S + 3) * KEYS_PER_S
    with deploy(pair(devices)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        is_served = within(4 * SECONDS if control else SECONDS, lambda: rekey(alice, bob) == "ok")
        stage(devices.failures > 0, "the far end is asked for a key that it has dropped")
        if not is_served and not devices.has_served and devices.stored > before:
            yield f"the link is still dry, and its backlog has grown from {before:.0f} to {devices.stored:.0f} keys"
        else:
            stage(is_served, "the pair is served")
