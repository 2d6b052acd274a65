"""After a revocation, `status` warns until the peer has acknowledged the voids (docs/gateways.md)."""

from bugs.rig import Faults, bug, diamond, stage, wait_for, within
from bugs.rig.foreign import ZOE, beside_a_peer
from bugs.rig.tools import Done


@bug("A1242", "fixed", seconds=20)
def to_a_peer_that_acknowledges_none() -> Faults:
    with beside_a_peer(diamond(200, ["alice"], [ZOE])) as (net, _):
        net.install_all()
        net.client("alice").issue("zoe")
        net.must("revoke", "zoe")
        wait_for("the warning", lambda: "tell east" in net.status().stdout)

        def has_a_verdict() -> bool:
            tries.append(net.admin("retire-node", "east"))
            return tries[-1].returncode != 2 or "voided" in tries[-1].stderr

        tries: list[Done] = []
        wait_for("a verdict on the voids", has_a_verdict)
        if tries[-1].returncode != 2:
            yield "the gateway was retired while it owed voids"
        else:
            stage(net.admin("retire-node", "east", "--force").returncode != 2, "it is retired by force")
        if not within(60, lambda: "voided" in net.status().stdout):
            yield "`status` no longer warns"
