"""`status` starts relaying key toward the slave's node, and counts the 256-bit keys that are ready (docs/api.md)."""

import time

from bugs.rig import (
    Client,
    Devices,
    Faults,
    bug,
    deploy,
    now,
    paced,
    pair,
    rekey,
    small,
    stage,
)


@bug("W13", "by-timing", "no key is ready", seconds=80)
def stops_starting_relay(control: bool) -> Faults:
    """Alice polls until keys are ready, takes them, and polls again. In the control she takes none."""
    with deploy(small(400), hosts=2) as net:
        alice, bob = net.client("alice"), net.client("bob")

        def poll() -> int:
            counts = (alice.insist("bob", "status").body["stored_key_count"] for _ in paced(2, 60))
            return next(filter(None, counts), 0)

        time.sleep(10)
        if not control:
            stage(poll(), "no key was ready at first")
            time.sleep(2)
            stage(bob.collect("alice", alice.issue("bob", number=poll())) == "ok", "bob did not get the keys")
        if not poll():
            yield "no key is ready after 60 s of polling"


def use_up(master: Client, slave: Client, **body: object) -> None:
    refused, until = 0, now() + 60
    while refused < 20:
        stage(now() < until, "the key did not run out")
        refused = 0 if rekey(master, slave, **body) == "ok" else refused + 1
        time.sleep(0.1 if refused else 0)


@bug("W13", "open", "keys are ready", seconds=25)
def counts_keys_it_cannot_give(control: bool) -> Faults:
    """Alice takes 8,192-bit keys, or 256-bit ones in the control. The devices stop, and all key is used up."""
    devices, size = Devices(400), 256 if control else 8192
    with deploy(pair(devices), hosts=2) as net:
        alice, bob = net.client("alice"), net.client("bob")
        time.sleep(3)
        for _ in paced(10, 4):
            rekey(alice, bob, size=size, number=8192 // size)
        devices.kbps = 0
        time.sleep(1)
        use_up(bob, alice, size=1024, number=8)
        use_up(bob, alice, size=1024)
        use_up(alice, bob)
        if (count := alice.call("bob", "status").body["stored_key_count"]) > 4:
            yield f"alice is refused, and `status` says that {count} keys are ready"
