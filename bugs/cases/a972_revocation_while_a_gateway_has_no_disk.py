"""A revoked master's keys end abroad, although its gateway has lost its disk."""

import time

from bugs.rig import Faults, bug
from bugs.rig.gateways import joined

PATIENCE_S = 15


@bug("A972", "fixed", seconds=35)
def before_it_returns(control: bool) -> Faults:
    """In the control, the gateway returns with its disk."""
    with joined() as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        time.sleep(2)
        ours.kill("east")
        if not control:
            ours["east"].wipe()
        ours.admin("revoke", "alice")
        ours.start("east")
        ours.settle()
        ours.must("sync")
        time.sleep(PATIENCE_S)
        if theirs.client("zoe").collect("alice", keys) == "ok":
            yield f"zoe collected a key of the revoked alice, {PATIENCE_S} s after `sync` exited with 0"
