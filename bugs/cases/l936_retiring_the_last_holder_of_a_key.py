"""`retire-node` of a node that does not answer is refused if keys need its disk (docs/operations.md).

Alice, at west, gets keys for Bob, at east. West is stopped, and east then loses its disk, so only west's disk has them.
In the control west is started again before it is retired.
"""

import time

from bugs.cases.l781_retiring_a_stopped_site import SHAPE
from bugs.rig import Faults, bug, deploy


@bug("L936", "open", "retire-node exited with 0", seconds=30)
def after_its_peer_lost_a_disk(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        keys = net.caller("alice").issue("bob", number=4)
        net.stop("west")
        net.kill("east")
        net["east"].wipe()
        net.start("east")
        net.settle("east")
        time.sleep(4)
        net.must("evacuate", "west", "--to", "south", "--stopped")
        if control or net.admin("retire-node", "west").returncode == 2:
            net.start("west")
            net.settle()
            time.sleep(5)
            net.admin("retire-node", "west")
        if (outcome := net.caller("bob").collect("alice", keys, 10)) != "ok":
            yield f"retire-node exited with 0, and the acknowledged keys then got {outcome}"
