"""A slave that sends an `Idempotency-Key` loses no key by pipelining (README.md, docs/api.md).

He sends a second request before he reads the first reply, and loses the connection. The control sends no second request.
"""

import time

from bugs.rig import Faults, bug, diamond, ids, now, rekey, up
from bugs.rig.client import key_path

RETRY_AFTER_S = 70


@bug("L1200", "open", "the retry got 400", seconds=85)
def while_newer_keys_are_collected(control: bool) -> Faults:
    with up(diamond()) as net:
        alice, bob = net.client("alice"), net.client("bob")
        keys = alice.issue("bob")
        bob.token = "first"
        bob.send("POST", key_path("alice", "dec_keys"), ids(keys))
        time.sleep(1)
        if not control:
            bob.token = "second"
            bob.send("POST", key_path("alice", "dec_keys"), ids(alice.issue("bob")))
            time.sleep(1)
        bob.close()
        until = now() + RETRY_AFTER_S
        while now() < until:
            bob.token = now()
            rekey(alice, bob)
            time.sleep(1)
        bob.token = "first"
        if (outcome := bob.collect("alice", keys)) != "ok":
            yield f"the retry got {outcome}, for a key that its master has"
