"""A key that is dead gets a final answer, also if it came from the node that is now its master's recovery node."""

from bugs.rig import Faults, bug, deploy, ring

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
