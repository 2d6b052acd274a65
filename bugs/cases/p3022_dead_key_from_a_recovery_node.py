"""A key that is dead gets a final answer, also if it came from the node that is now its master's recovery node."""

import json

from bugs.rig import Faults, bug, bundle, deploy, ring

SHAPE = ring(west=(), north=["alice"], east=["bob"], south=())


@bug("P3022", "fixed", seconds=30)
def after_a_revocation(control: bool) -> Faults:
    """In the control her new recovery node is another."""
    with deploy(SHAPE) as net:
        keys = net.caller("alice").issue("bob")
        net.must("revoke", "alice")
        net.must("enrol", "alice", "--node", "west", "--recovery", "south" if control else "north")
        net.caller("alice").issue("bob")
        if (outcome := net.caller("bob").collect("alice", keys, seconds=15)) != "400":
            yield f"for 15 s, Bob got {outcome} for a key from before the revocation"


@bug("P3022", "fixed", seconds=30)
def before_finalise() -> Faults:
    """Her recovery node may then be of release 0.5.0, whose answer does not rule a recovery out."""
    with bundle(SHAPE) as net:
        network = json.loads((net.dir / "map.json").read_text())
        (net.dir / "map.json").write_text(json.dumps(network | {"formats": {"protocol": 6, "store": 7}}))
        net.must("--offline", "sync")
        net.install_all()
        keys = net.caller("alice").issue("bob")
        net.must("revoke", "alice")
        net.must("enrol", "alice", "--node", "west", "--recovery", "north")
        net.caller("alice").issue("bob")
        if net.caller("bob").collect("alice", keys, seconds=3) == "400":
            yield "Bob got a final answer before finalise"
        net.must("finalise")
        if (outcome := net.caller("bob").collect("alice", keys, seconds=15)) != "400":
            yield f"for 15 s after finalise, Bob got {outcome}"
