"""A link gets past keys that its far device has dropped, and drops no good ones while that is down (docs/devices.md)."""

from bugs.rig import Answer, Devices, Faults, Key, bug, deploy, pair, rekey, wait_for

TRIES = 8
"""With a good status, a link needs three to get past 5,000 dropped keys."""


class Ailing(Devices):
    """The far end lacks the next `stale` keys that the near end serves, and gives these answers if they are set."""

    stale = 0
    for_status: Answer | None = None
    for_keys: Answer | None = None

    def __init__(self) -> None:
        self.tried: set[str] = set()
        """The first key of each block that it has refused."""
        super().__init__(20)

    def take(self, count: int) -> list[Key]:
        keys = super().take(count)
        for key in keys[: self.stale]:
            del self.waiting[key["key_ID"]]
        self.stale = max(0, self.stale - count)
        return keys

    def status(self, end: int) -> Answer:
        return self.for_status if end == 1 and self.for_status else super().status(end)

    def dec_keys(self, wanted: list[str]) -> Answer:
        answer = self.for_keys or super().dec_keys(wanted)
        if answer[0] != 200:
            self.tried.add(wanted[0])
        return answer


@bug("S3784", "open", "still ahead of any good one", seconds=35)
def that_has_lost_its_keys_and_its_status(control: bool) -> Faults:
    """It answers 400 for the keys. In the control it still serves its status."""
    devices = Ailing()
    with deploy(pair(devices)) as net:
        wait_for("a rekey", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        with devices.lock:
            devices.stored += 5000
            devices.stale, devices.for_status = 5000, None if control else (404, {"message": "no such page"})
        wait_for("the link's tries", lambda: not devices.stale or len(devices.tried) > TRIES, 120)
        if devices.stale:
            yield f"after {TRIES} tries, {devices.stale} of 5000 dropped keys are still ahead of any good one"


@bug("L3785", "open", "drew and dropped", seconds=45)
def whose_key_service_alone_is_out(control: bool) -> Faults:
    """It answers 503 for keys, and has dropped none. In the control its status is out too."""
    devices, outage = Ailing(), (503, {"message": "try later"})
    with deploy(pair(devices)) as net:
        wait_for("a rekey", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        with devices.lock:
            devices.stored += 90_000
            devices.for_keys, devices.for_status = outage, outage if control else None
        wait_for("the link's tries", lambda: len(devices.waiting) > 20_000 or len(devices.tried) > 11, 120)
        if (lost := len(devices.waiting)) > 20_000:
            yield f"the link drew and dropped {lost} good keys, and {devices.stored:.0f} are left in the store"
