"""`status` warns of voids only until the peer has acknowledged them (docs/gateways.md#after-a-revocation)."""

import time

from bugs.cases.a1291_gateway_retired_just_after_a_revocation import apply_without_east
from bugs.rig import Faults, bug, stage, wait_for, within
from bugs.rig.gateways import joined


@bug("W1292", "fixed", seconds=45)
def whose_voids_the_peer_has_carried_out(control: bool) -> Faults:
    """Nothing fails. Zoe is revoked just before the `apply` that drops her gateway, or in the control ten seconds before."""
    with joined() as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        time.sleep(3)
        if not control and apply_without_east(ours):
            yield "one change revoked Zoe and retired her gateway"
        else:
            ours.must("revoke", "zoe")
            time.sleep(10 * control)
            wait_for("the retirement", lambda: apply_without_east(ours))
        time.sleep(10)
        stage(theirs.client("zoe").collect("alice", keys) == "400", "the key is void abroad")
        ours.stop("east")
        if not within(20, lambda: "voided" not in ours.status().stdout):
            yield "`status` still warns of voids that the peer has carried out"
