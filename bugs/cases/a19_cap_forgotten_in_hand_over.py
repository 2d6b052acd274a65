"""A master gets `rate_limit` while it is a second ahead of its `max_bits_per_s` (docs/api.md).

Alice is 128 s ahead. Her site hands over three times, except in the control, and she must be refused after each.
"""

import time

from bugs.rig import Faults, bug, diamond, up


@bug("A19", "open", "ok", seconds=10)
def a_master_in_debt(control: bool) -> Faults:
    with up(diamond(200, [{"name": "alice", "max_bits_per_s": 256}], standbys=["west"])) as net:
        time.sleep(3)
        alice, outcomes = net.client("alice"), []
        alice.issue("bob", number=128)
        for _ in range(3):
            if not control:
                net.must("hand-over", "west")
            time.sleep(1)
            outcomes.append(alice.call("bob", "enc_keys", {"number": 128}).outcome)
        if "ok" in outcomes:
            yield f"her next three batches got {outcomes}"
