"""Until the peer has acknowledged a revocation's voids, `retire-node` refuses the gateway (docs/gateways.md)."""

import time

from bugs.rig import Faults, bug, diamond, sites, stage
from bugs.rig.foreign import ZOE, foreign
from bugs.rig.gateways import two_networks


@bug("A1746", "fixed", seconds=25)
def that_drops_the_holder_of_its_keys() -> Faults:
    with two_networks(
        sites(200, ["alice"], [ZOE]), diamond(200, ["zoe"], [foreign("alice", "zoe")])
    ) as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        time.sleep(2)
        ours.must("enrol", "dora", "--node", "north")
        ours.must("restrict", "zoe", "dora")
        ours.stop("east")
        ours.admin("revoke", "zoe")
        done = ours.admin("retire-node", "east")
        stage(done.returncode == 0 or "voided" in done.stderr, done.stderr)
        if done.returncode == 0 and theirs.client("zoe").collect("alice", keys) == "ok":
            yield "the gateway was retired with exit 0, and the revoked Zoe collected her key"
