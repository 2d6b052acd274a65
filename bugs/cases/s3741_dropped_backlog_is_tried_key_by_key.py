"""A link gets past a backlog that its far device has dropped, however that device says so."""

from bugs.rig import Answer, Devices, Faults, Key, bug, deploy, pair, rekey, wait_for

BACKLOG = 5000
TRIES = 8
"""Release 0.5.0 needs five blocks, and three if the device answers 400."""


class Forgetful(Devices):
    """The far end lacks the next `stale` keys that the near end serves. It is healthy otherwise."""

    stale = 0

    def __init__(self, refusal: Answer) -> None:
        self.refusal = refusal
        self.tried: set[str] = set()
        """The first key of each block that it has refused."""
        super().__init__(20)

    def take(self, count: int) -> list[Key]:
        keys = super().take(count)
        for key in keys[: self.stale]:
            del self.waiting[key["key_ID"]]
        self.stale = max(0, self.stale - count)
        return keys

    def dec_keys(self, wanted: list[str]) -> Answer:
        if all(id in self.waiting for id in wanted):
            return super().dec_keys(wanted)
        self.tried.add(wanted[0])
        return self.refusal


def stays_dry(refusal: Answer, control: bool) -> Faults:
    """In the control the device answers 400."""
    devices = Forgetful((400, {"message": "not found"}) if control else refusal)
    with deploy(pair(devices)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        wait_for("a rekey", lambda: rekey(alice, bob) == "ok")
        with devices.lock:
            devices.stored += BACKLOG
            devices.stale = BACKLOG
        wait_for("the link's tries", lambda: not devices.stale or len(devices.tried) > TRIES, 120)
        if devices.stale:
            yield f"after {TRIES} tries, {devices.stale} of {BACKLOG} dropped keys are still ahead of any good one"


@bug("S3741", "open", "still ahead of any good one", seconds=35)
def that_answers_503(control: bool) -> Faults:
    yield from stays_dry((503, {"message": "key not available"}), control)


@bug("S3741", "open", "still ahead of any good one", seconds=35)
def that_answers_with_an_empty_batch(control: bool) -> Faults:
    yield from stays_dry((200, {"keys": []}), control)
