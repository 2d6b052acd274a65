"""A machine that is behind cannot win, and of two copies the holder keeps the node (docs/takeover.md).

West is covered. Someone starts a copy of its first machine, which gets no role and raises `second-copy`. The standby is
stopped, the first machine serves alone and acknowledges a key, and the standby starts again. The control ends the copy first.
"""

import time

from bugs.rig import Faults, bug, diamond, up, wait_for


@bug("L48", "by-timing", "the slave gets 400", seconds=30)
def a_standby_restarts_beside_a_refused_copy(control: bool) -> Faults:
    with up(diamond(100, west=["alice", "carol"], standbys=["west"])) as net:
        time.sleep(2)
        copy = net.copy("west")
        time.sleep(4)
        net.start(copy)
        wait_for("the copy to be refused", lambda: "second-copy" in net[copy].alarms())
        time.sleep(3)
        if control:
            net.kill(copy)
        net.stop("west.standby")
        time.sleep(1)
        keys = net.client("alice", "west").issue("carol")
        time.sleep(2)
        net.start("west.standby")
        time.sleep(4)
        net.kill(copy)
        net.settle("west", "west.standby")
        if (outcome := net.caller("carol").collect("alice", keys)) != "ok":
            yield f"the slave gets {outcome}"
