"""A device that keeps up with its link's rate supplies it, also when it has a backlog (docs/devices.md)."""

import time
from typing import Any

from bugs.rig import (
    Answer,
    Background,
    Devices,
    Faults,
    bug,
    deploy,
    now,
    pair,
    rekey,
    tally,
)

KBPS = 2
"""That is 7.8 keys a second, so a device may take 128 ms over each."""


class SlowForEachKey(Devices):
    """Both ends take 90 ms for each key that they serve."""

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        answer = super().answer(end, verb, query)
        time.sleep(0.09 * len(answer[1].get("keys", [])) if answer else 0)
        return answer


class OneAtATimeAtTheFarEnd(Devices):
    """The far end serves one key a request, in 70 ms, and its status says so."""

    def status(self, end: int) -> Answer:
        status, body = super().status(end)
        return status, body | {"max_key_per_request": 1} if end == 1 else body

    def dec_keys(self, wanted: list[str]) -> Answer:
        return super().dec_keys(wanted) if len(wanted) == 1 else (400, {"message": "too many keys"})

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        time.sleep(0.07 * end)
        return super().answer(end, verb, query)


def starved(devices: Devices, control: bool, seconds: int) -> Faults:
    """The backlog is that of eleven minutes. The control has none."""
    devices.stored = 0 if control else 5000
    with deploy(pair(devices)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        with Background(1, lambda: rekey(alice, bob)) as rekeys:
            time.sleep(seconds - 10)
            began = now()
            time.sleep(10)
        if not any(call.outcome == "ok" for call in rekeys.since(began)):
            kept = net["west"].total("link_intake_bytes_total")
            yield f"after {seconds} s the link has kept {kept:.0f} bytes, and the pair has had {tally(rekeys.calls)}"


@bug("S2599", "fixed", seconds=65)
def whose_full_batch_takes_over_ten_seconds(control: bool) -> Faults:
    yield from starved(SlowForEachKey(KBPS), control, 60)


@bug("S2599", "fixed", seconds=105)
def whose_far_end_takes_over_a_minute_for_a_block(control: bool) -> Faults:
    yield from starved(OneAtATimeAtTheFarEnd(KBPS), control, 100)
