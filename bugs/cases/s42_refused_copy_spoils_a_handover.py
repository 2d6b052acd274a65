"""Of two copies the holder keeps the node, and a machine hands over on SIGTERM (docs/takeover.md, docs/standbys.md).

West is covered. Someone starts a copy of its standby, which gets no role and raises `second-copy`. The first machine
gets SIGTERM. The standby should serve. The control ends the copy first.
"""

import time

from bugs.rig import Faults, bug, diamond, up, wait_for


@bug("S42", "by-timing", "the site gives", seconds=30)
def sigterm_beside_a_refused_copy(control: bool) -> Faults:
    with up(diamond(100, standbys=["west"])) as net:
        time.sleep(2)
        copy = net.copy("west.standby")
        time.sleep(4)
        net.start(copy)
        wait_for("the copy to be refused", lambda: "second-copy" in net[copy].alarms())
        time.sleep(3)
        if control:
            net.kill(copy)
        net.stop("west")
        time.sleep(3)
        for name in "west.standby", copy:
            print(name, [role for role, on in net[name].metrics().items() if on and role.startswith("role{")])
        net.kill(copy)
        if (outcome := net.client("alice", "west.standby").insist("bob", "enc_keys", seconds=8).outcome) != "ok":
            yield f"8 s after the copy has gone, the site gives {outcome}"
