"""A revoked master's keys end abroad, although its name is enrolled again and its gateway then loses its disk."""

import time

from bugs.rig import Faults, bug, wait_for
from bugs.rig.gateways import joined

PATIENCE_S = 15


@bug("A1011", "fixed", seconds=40)
def while_the_peer_is_down(control: bool) -> Faults:
    """In the control, the name is not enrolled again."""
    with joined() as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        theirs.stop("east")
        ours.must("revoke", "alice")
        wait_for("the warning", lambda: "void" in ours.status().stdout)
        if not control:
            ours.must("enrol", "alice", "--node", "west")
        time.sleep(3)
        ours.kill("east")
        ours["east"].wipe()
        for net in ours, theirs:
            net.start("east")
            net.settle()
        time.sleep(PATIENCE_S)
        if theirs.client("zoe").collect("alice", keys) == "ok":
            yield f"zoe collected a key of the revoked alice, {PATIENCE_S} s after both gateways were back"
