"""After a revocation, `status` warns until the peer has acknowledged the voids (docs/gateways.md)."""

import time

from bugs.rig import Faults, bug, stage
from bugs.rig.gateways import joined


@bug("A1014", "open", "`status` gave no warning", seconds=20)
def from_a_peer_that_does_not_know_this_machine(control: bool) -> Faults:
    """In the control, the peer is down instead."""
    with joined() as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        ours.wait_for_clean_status()
        theirs.stop("east")
        if not control:
            file = theirs["east"].folder / "gateway.toml"
            file.write_text(file.read_text().replace("machines = ['east']", "machines = ['east.standby']"))
            theirs.start("east")
            theirs.settle()
        ours.must("revoke", "alice")
        time.sleep(5)
        status = ours.status()
        stage(theirs.client("zoe").collect("alice", keys) == "ok", "the key is alive abroad")
        if "abroad" not in status.stdout:
            yield "`status` gave no warning, and zoe collected a key of the revoked alice"
