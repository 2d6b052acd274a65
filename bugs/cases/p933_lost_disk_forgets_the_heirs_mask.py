"""A pair is served again soon after its node has lost a disk (docs/testing.md#rekeys).

Its recovery node, which has the mask, is down meanwhile. In the control the node restarts on its own disk.
"""

import time

from bugs.case import Unstaged
from bugs.rig import Faults, Shape, bug, deploy, links

SHAPE = Shape(
    {"west": [{"name": name, "recovery": "east"} for name in ("alice", "anna")], "east": [], "south": ["bob"]},
    links(
        "west-north west-south north-east south-east north-south east-hill hill-south vale-north vale-hill vale-dale dale-hill",
        100,
    ),
)


@bug("P933", "fixed", seconds=60)
def while_the_recovery_node_is_down(control: bool) -> Faults:
    for _ in range(4):
        with deploy(SHAPE) as net:
            alice = net.client("alice")
            alice.token = "the call"
            alice.issue("anna")
            time.sleep(2)
            net.kill("east")
            time.sleep(4)
            net.kill("west")
            if not control:
                net["west"].wipe()
            net.start("west")
            alice.token = None
            # On busy cores the witnesses may recover west before it is back.
            if alice.insist("bob", "enc_keys").status != 200:
                continue
            for what, token, seconds in ("a retry", "the call", 15), ("a new call", None, 3):
                alice.token = token
                if (outcome := alice.insist("anna", "enc_keys", seconds=seconds).outcome) != "ok":
                    yield f"{what} within the site got {outcome}"
            return
    raise Unstaged("west is back before it is recovered")
