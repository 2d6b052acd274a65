"""An acknowledged key is on both nodes' disks, and an emptied node is sent its keys again.

Bob has not collected more keys than the links carry in a minute, or only a few in the control. East comes back with an
empty disk. The operator waits for a clean `status`, and then empties west. Bob must get every key.
"""

import time
from collections import Counter

from bugs.rig import Faults, bug, diamond, now, up, wait_for


@bug("L13", "open", "'400'", seconds=170)
def after_a_clean_status(control: bool) -> Faults:
    with up(diamond()) as net:
        time.sleep(4)
        alice, bob, keys, until = net.client("alice"), net.client("bob"), [], now() + (2 if control else 100)
        while now() < until:
            keys.append(alice.issue("bob", size=8192))
            time.sleep(0.16)
        net.kill("east")
        net["east"].wipe()
        net.start("east")
        wait_for("a clean status", lambda: net.run("status").returncode == 0, 400)
        net.kill("west")
        net["west"].wipe()
        net.start("west")
        if set(seen := Counter(bob.collect("alice", key) for key in keys)) != {"ok"}:
            yield f"bob's keys got {dict(seen)}"
