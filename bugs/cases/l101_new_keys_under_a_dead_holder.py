"""Whatever a node acknowledges must be on two disks (docs/keepers.md).

East holds west's mask, and dies with its disk. 40 s later west issues a key between two of its own applications, and then
loses its disk too. In the control east keeps its disk.
"""

import time

from bugs.rig import Faults, bug, deploy, diamond


@bug("L101", "fixed", "the slave got 400", seconds=65)
def long_after_its_death(control: bool) -> Faults:
    with deploy(diamond(200, west=("alice", "anna"), east=())) as net:
        alice = net.caller("alice")
        alice.issue("anna")
        time.sleep(3)
        net.kill("east")
        if not control:
            net["east"].wipe()
        time.sleep(40)
        key = alice.issue("anna")
        net.kill("west")
        net["west"].wipe()
        net.start("west", "east")
        if (outcome := net.caller("anna").collect("alice", key)) != "ok":
            yield f"the slave got {outcome}"
