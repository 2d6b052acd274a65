"""A token holds through a move and a lost disk, for a key within a site too."""

import time

from bugs.rig import Faults, Shape, bug, deploy, links, stage

SHAPE = Shape(
    {"west": [{"name": name, "recovery": "east"} for name in ("alice", "anna")], "east": ()},
    links("west-north west-south north-east south-east north-south", 200),
)


@bug("S1003", "fixed", seconds=30)
def after_an_evacuation_to_the_recovery_node(control: bool) -> Faults:
    """In the control, east restarts on its own disk."""
    with deploy(SHAPE) as net:
        alice = net.caller("alice")
        alice.token = "first"
        keys = alice.issue("anna")
        net.must("evacuate", "west", "--to", "east")
        stage(alice.issue("anna") == keys, "the token has followed her")
        time.sleep(1)

        net.kill("east")
        if not control:
            net["east"].wipe()
        net.start("east")
        net.settle()
        if (retry := alice.insist("anna", "enc_keys", seconds=15)).keys != keys:
            yield f"the retry got {'other keys' if retry.keys else retry.outcome}"
        if (outcome := net.caller("anna").collect("alice", keys)) != "ok":
            yield f"Anna got {outcome}"
