"""`status` warns of voids only until the peer has acknowledged them (docs/gateways.md#after-a-revocation)."""

import time

from bugs.cases.a1291_gateway_retired_just_after_a_revocation import apply_without_east
from bugs.rig import Faults, bug, stage, wait_for, within
from bugs.rig.gateways import joined


@bug("W1292", "open", "still warns", seconds=45)
def whose_voids_the_peer_has_carried_out(control: bool) -> Faults:
    """Nothing fails. In the control, Zoe is revoked ten seconds before the `apply`."""
    with joined() as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        if control:
            ours.must("revoke", "zoe")
        time.sleep(10 if control else 3)
        wait_for("the retirement", lambda: apply_without_east(ours))
        time.sleep(10)
        stage(theirs.client("zoe").collect("alice", keys) == "400", "the key is void abroad")
        ours.stop("east")
        if not within(20, lambda: "voided" not in ours.status().stdout):
            yield "`status` still warns of voids that the peer has carried out"
