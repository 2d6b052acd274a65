"""The master's node decides how long a key waits (docs/configuration.md), and an expired one gets 400 (docs/api.md).

West issues a key while it is sent the backlog that it lost with its disk. In the control it only restarts.
"""

import time

from bugs.rig import Faults, bug, deploy, diamond

LIFETIME_S = 3
COLLECTED_AFTER_S = 20


@bug("W1201", "fixed", seconds=45)
def after_a_lost_disk(control: bool) -> Faults:
    with deploy(diamond(20)) as net:
        for _ in range(20):
            net.caller("alice").issue("bob", number=64)
        net.set_limits("west", "east", key_lifetime_s=LIFETIME_S)
        net.kill("west")
        if not control:
            net["west"].wipe()
        net.start("west")
        keys = net.caller("alice").issue("bob")
        time.sleep(COLLECTED_AFTER_S)
        if (outcome := net.caller("bob").collect("alice", keys)) == "ok":
            yield f"a key with a lifetime of {LIFETIME_S} s is still served after {COLLECTED_AFTER_S} s"
        elif outcome != "400":
            yield f"the expired key got {outcome}"
