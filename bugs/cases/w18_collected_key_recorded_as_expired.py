"""The audit trail must not say that a key which was collected has expired.

The lifetime is 6 s, and Bob collects after 5.7 s, or 2 s in the control. There are up to 12 rounds.
"""

import time

from bugs.rig import Faults, bug, diamond, now, stage, up


@bug("W18", "by-timing", "recorded as expired", seconds=100)
def just_before_its_end(control: bool) -> Faults:
    with up(diamond()) as net:
        net.set_limits("west", "east", key_lifetime_s=6)
        alice, bob = net.client("alice"), net.client("bob")
        for _ in range(12):
            began, keys = now(), alice.issue("bob", number=10)
            time.sleep(max(0, began + (2 if control else 5.7) - now()))
            stage(bob.collect("alice", keys) == "ok", "bob did not get his keys")
            time.sleep(max(0, began + 8.3 - now()))
            expired = {entry["id"] for entry in net.trail() if entry["event"] == "expired"}
            if wrong := sum(key["key_ID"] in expired for key in keys):
                yield f"{wrong} of 10 collected keys are recorded as expired"
                return
