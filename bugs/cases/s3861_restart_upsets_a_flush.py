"""A restart of either node does not change how much a link drops for its far device's 503s (docs/devices.md)."""

import signal

from bugs.rig import (
    Answer,
    Devices,
    Faults,
    Key,
    Net,
    bug,
    deploy,
    pair,
    rekey,
    wait_for,
)
from bugs.rig.machine import Machine

KILL_AT, TRIES = 4, 11
"""The link drops part of its backlog at its third try, and eight times as much at its fifth."""


class Ailing(Devices):
    """The far end answers 503 for the next `stale` keys that the near end serves, or for all while it `is_out`."""

    stale, is_out = 0, False
    victim: Machine | None = None

    def __init__(self, kbps: float) -> None:
        self.tried: set[str] = set()
        """The first key of each block that it has refused."""
        super().__init__(kbps)

    def take(self, count: int) -> list[Key]:
        keys = super().take(count)
        for key in keys[: self.stale]:
            del self.waiting[key["key_ID"]]
        self.stale = max(0, self.stale - count)
        return keys

    def dec_keys(self, wanted: list[str]) -> Answer:
        if not self.is_out and all(id in self.waiting for id in wanted):
            return super().dec_keys(wanted)
        self.tried.add(wanted[0])
        if self.victim and len(self.tried) == KILL_AT:
            self.victim.signal(signal.SIGKILL)
            self.victim = None
        return 503, {"message": "try later"}


def restart_in_the_midst(net: Net, devices: Ailing, name: str) -> None:
    devices.victim = net[name]
    wait_for("the kill", lambda: not net[name].is_alive(), 90)
    net.start(name)


@bug("S3861", "open", "still ahead of any good one", seconds=50)
def of_the_near_node(control: bool) -> Faults:
    """In the control it runs on."""
    devices = Ailing(60)
    with deploy(pair(devices)) as net:
        wait_for("a rekey", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        with devices.lock:
            devices.stored += 14_000
            devices.stale = 14_000
        if not control:
            restart_in_the_midst(net, devices, "west")
        wait_for("the link's tries", lambda: not devices.stale or len(devices.tried) > TRIES, 120)
        if devices.stale:
            yield f"after {TRIES} tries, {devices.stale} of 14,000 dropped keys are still ahead of any good one"


@bug("L3862", "open", "drew and dropped", seconds=50)
def of_the_far_node(control: bool) -> Faults:
    """In the control it runs on."""
    devices = Ailing(20)
    with deploy(pair(devices)) as net:
        wait_for("a rekey", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        with devices.lock:
            devices.stored += 90_000
            devices.is_out = True
        if not control:
            restart_in_the_midst(net, devices, "east")
        wait_for("the link's tries", lambda: len(devices.waiting) > 20_000 or len(devices.tried) > TRIES + 1, 120)
        if (lost := len(devices.waiting)) > 20_000:
            yield f"the link drew and dropped {lost} good keys, and {devices.stored:.0f} are left in the store"
