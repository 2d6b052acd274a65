"""A hand-over costs no rekey, and next to no key is drawn from a device and then lost.

West's one link has devices that make 40 kbit/s and hold 100 keys, or 100,000 in the control. A pair asks for 80% of
that rate, and after 15 s west hands over.
"""

import time
from collections import Counter

from bugs.rig import (
    KEYBRAID,
    Devices,
    Faults,
    bug,
    deploy,
    now,
    paced,
    pair,
    rekey,
    stage,
)


@bug("P13", "open", "after the hand-over", seconds=42, cores=2)
def a_small_store(control: bool) -> Faults:
    devices = Devices(40)
    devices.capacity = 100_000 if control else 100
    with deploy(pair(devices, standbys=["west"]), hosts=2) as net:
        alice, bob, before, after = net.client("alice"), net.client("bob"), Counter[str](), Counter[str]()
        alice.issue("bob")
        time.sleep(2)
        for at in paced(5, 35):
            if at == 15:
                net.spawn("hand-over", KEYBRAID, "admin", "--dir", net.dir, "hand-over", "west")
            (before if at < 15 else after)[rekey(alice, bob, number=25)] += 1
        stage(set(before) == {"ok"}, f"before the hand-over, rekeys got {before}")
        stage(net["west.standby"].is_active(), "west did not hand over")
        with devices.lock:
            lost = sum(now() > drawn_at + 5 for drawn_at, _ in devices.waiting.values())
        if lost > 400 or after["shortage"]:
            yield f"after the hand-over, rekeys got {dict(after)}, and {lost} keys were drawn and never used"
