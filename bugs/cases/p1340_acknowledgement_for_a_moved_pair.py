"""`retire-node` refuses a gateway only until the peer has acknowledged its voids (docs/gateways.md)."""

from bugs.rig import Faults, Shape, bug, diamond, links, stage, wait_for, within
from bugs.rig.foreign import ZOE, foreign
from bugs.rig.gateways import two_networks
from bugs.rig.shapes import App

OWED = "has yet to tell"


@bug("P1340", "fixed", seconds=40)
def is_repeated_for_hours(control: bool) -> Faults:
    """The peer's gateway owes us a void while our standby is down, and is evacuated. In the control, it is not."""
    far: dict[str, list[App]] = {"west": ["zoe"], "east": [foreign("alice", "zoe")], "north": []}
    their_shape = Shape(far, links("west-north north-east west-south south-east north-south", 200))
    with two_networks(diamond(200, ["alice"], [ZOE], ["west"]), their_shape, ["east", "north"]) as (ours, theirs):
        zoe = theirs.client("zoe")
        zoe.issue("alice")
        ours.stop("east", "west.standby")
        stage(within(30, lambda: zoe.call("alice", "enc_keys").status == 503), "an export fails, once no key is ready")
        wait_for("the peer to owe a void", lambda: OWED in theirs.status().stdout)
        if not control:
            theirs.must("evacuate", "east", "--to", "north")
        ours.start("east")
        wait_for("that void to arrive", lambda: not theirs["east"].total("gateway_peer_failing"))
        ours.start("west.standby")
        ours.settle()
        ours.must("revoke", "zoe")
        within(20, lambda: OWED in ours.status().stdout)
        if not within(15, lambda: OWED not in ours.status().stdout):
            refusal = ours.admin("retire-node", "east").stderr
            yield f"with every machine up, our gateway still waits for the peer: {refusal}"
