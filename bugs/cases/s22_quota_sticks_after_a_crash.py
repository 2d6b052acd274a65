"""A pair with no uncollected key is not refused for `quota`, and service returns within 30 s of a fault.

The slave collects the whole quota, and plainly reads the reply. Its node is killed at once, or 3 s later in the control.
"""

import time

from bugs.rig import Faults, bug, diamond, stage, up


@bug("S22", "by-timing", "quota", seconds=46)
def of_the_slaves_node(control: bool) -> Faults:
    with up(diamond(200)) as net:
        net.set_limits("west", "east", quota_keys=100)
        alice, bob = net.client("alice"), net.client("bob")
        time.sleep(3)
        for _ in range(3):
            stage(bob.collect("alice", alice.issue("bob", number=100)) == "ok", "bob did not get his keys")
            bob.call("alice", "status")
        time.sleep(3 * control)
        net.kill("east")
        net.start("east")
        if (reply := alice.insist("bob", "enc_keys", seconds=40)).status != 200:
            yield f"40 s after the restart, alice gets {reply.outcome}"
