"""A node that is restored from before a rise has a whole former lifetime in which to hear of it (journal/bugs/L70.md).

In the control the slave's node keeps running.
"""

import time

from bugs.rig import Faults, bug, deploy, diamond, now, stage

LIFETIME, AGE, SILENCE = 30, 20, 15


@bug("L3881", "open", "gets 400", seconds=50)
def while_the_slaves_node_restarts(control: bool) -> Faults:
    with deploy(diamond(200)) as net:
        net.set_limits(*net.nodes, key_lifetime_s=LIFETIME)
        began, keys = now(), net.caller("alice").issue("bob")
        time.sleep(AGE)
        snapshot = net["west"].snapshot()
        net.set_limits(*net.nodes, key_lifetime_s=600)
        stage(now() < began + LIFETIME - 1, "the rise came in time")
        time.sleep(3)
        net.kill("west")
        net["west"].restore(snapshot)
        if not control:
            net.stop("east")
        net.start("west")
        time.sleep(SILENCE)
        if not control:
            net.start("east")
        net.settle()
        time.sleep(4)
        if (outcome := net.caller("bob").collect("alice", keys)) != "ok":
            yield f"a key with a lifetime of 600 s gets {outcome} after {now() - began:.0f} s"
