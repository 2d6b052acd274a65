"""A far device that is out of service costs the near one's store nothing but the blocks under way (docs/devices.md)."""

from typing import Any

from bugs.rig import Answer, Devices, Faults, bug, deploy, pair, rekey, wait_for

BACKLOG = 50_000
TRIES = 5


class BehindAFrontEnd(Devices):
    """While there is an `outage`, that answers every request at the far end, for the status too. No key is dropped."""

    outage: Answer | None = None

    def __init__(self) -> None:
        self.tried: set[str] = set()
        """The first key of each block that it has refused."""
        super().__init__(20)

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        if end == 0 or not self.outage:
            return super().answer(end, verb, query)
        if verb == "dec_keys":
            self.tried.add(query.get("key_IDs", [query])[0]["key_ID"])
        return self.outage


@bug("L3742", "open", "drew and dropped", seconds=25)
def for_every_request(control: bool) -> Faults:
    """In the control it answers 503."""
    devices = BehindAFrontEnd()
    with deploy(pair(devices)) as net:
        alice, bob = net.client("alice"), net.client("bob")
        wait_for("a rekey", lambda: rekey(alice, bob) == "ok")
        devices.outage = (503 if control else 404, {"message": "no such page"})
        with devices.lock:
            devices.stored += BACKLOG
        wait_for("the link's tries", lambda: len(devices.tried) > TRIES, 120)
        if (lost := len(devices.waiting)) > BACKLOG / 10:
            yield f"the link drew and dropped {lost} good keys, and {devices.stored:.0f} are left in the store"
