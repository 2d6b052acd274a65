"""A node copes with the habits of devices that docs/devices.md allows, so no request within their rate is refused.

The one link's devices make 40 kbit/s. In each control they say no in the usual way, or answer at once.
"""

import time
from collections import Counter
from typing import Any

from bugs.rig import Answer, Devices, Faults, bug, deploy, now, paced, pair, rekey
from bugs.rig.stalls import Stalls


def refusals(devices: Devices, warm_up_s: int, hertz: int, number: int, seconds: int) -> Faults:
    with Stalls() as stalls, deploy(pair(devices), hosts=2) as net:
        alice, bob = net.client("alice"), net.client("bob")
        if isinstance(devices, Slow):
            alice.issue("bob")
        time.sleep(warm_up_s)
        seen = Counter(stalls.around(lambda: rekey(alice, bob, number=number)) for _ in paced(hertz, seconds))
        if set(seen) != {"ok"}:
            yield f"rekeys got {dict(seen)}, while {devices.stored:.0f} keys wait in the device"


def at_60_percent(devices: Devices) -> Faults:
    return refusals(devices, warm_up_s=6, hertz=4, number=24, seconds=20)


def at_80_percent(devices: Devices) -> Faults:
    return refusals(devices, warm_up_s=4, hertz=5, number=25, seconds=30)


class Short(Devices):
    def __init__(self, most: int, control: bool) -> None:
        super().__init__(40)
        self.most, self.control = most, control

    def enc_keys(self, number: int) -> Answer:
        if self.control and number > self.most:
            return 400, {"message": "too many keys"}
        number = min(number, self.most, int(self.stored))
        return (200, {"keys": self.take(number)}) if number else (404, {"message": "no key"})


class Slow(Devices):
    per_request = 1

    def __init__(self, answer_s: float, far_end_s: float = 0) -> None:
        super().__init__(40)
        self.answer_s, self.far_end_s = answer_s, far_end_s

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        time.sleep(self.answer_s)
        return super().answer(end, verb, query)

    def dec_keys(self, wanted: list[str]) -> Answer:
        if any(id in self.waiting and now() < self.waiting[id][0] + self.far_end_s for id in wanted):
            return 400, {"message": "not here yet"}
        return super().dec_keys(wanted)


@bug("P12", "fixed", seconds=28)
def replies_of_ten_keys(control: bool) -> Faults:
    yield from at_60_percent(Short(10, control))


@bug("P12", "fixed", seconds=28)
def replies_of_one_key(control: bool) -> Faults:
    yield from at_60_percent(Short(1, control))


@bug("P12", "fixed", seconds=28)
def empty_replies_and_a_contradictory_status(control: bool) -> Faults:
    class Empty(Devices):
        capacity = 100

        def status(self, end: int) -> Answer:
            return 200, super().status(end)[1] | {"stored_key_count": 96_000, "max_key_count": 10}

        def enc_keys(self, number: int) -> Answer:
            return (200, {"keys": []}) if number > self.stored and not control else super().enc_keys(number)

    yield from at_60_percent(Empty(40))


@bug("P12", "fixed", seconds=28)
def a_status_that_counts_to_ten(control: bool) -> Faults:
    class Capped(Devices):
        def status(self, end: int) -> Answer:
            return 200, super().status(end)[1] | {"stored_key_count": min(10, int(self.stored))}

    yield from at_60_percent(Devices(40) if control else Capped(40))


@bug("P12", "fixed", seconds=28)
def a_status_that_hangs_up(control: bool) -> Faults:
    class Mute(Devices):
        def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
            if verb == "status":
                return (404, {"message": "no such path"}) if control else None
            return super().answer(end, verb, query)

    yield from at_60_percent(Mute(40))


@bug("P12", "fixed", seconds=37, cores=2)
def one_key_in_each_4_5_ms(control: bool) -> Faults:
    """The manual asks for a round trip under 6 ms."""
    yield from at_80_percent(Slow(0 if control else 0.0045))


@bug("P12", "fixed", seconds=40, cores=2)
def keys_reach_the_far_end_late(control: bool) -> Faults:
    """The manual allows 2.5 s."""
    yield from at_80_percent(Slow(0 if control else 0.002, far_end_s=2.3))
