"""A peer's void drops an uncollected key of its own pair (docs/gateways.md#what-a-peer-sees)."""

from bugs.rig import Faults, bug, diamond
from bugs.rig.foreign import ZOE, beside_a_peer, new_keys


@bug("P1295", "fixed", seconds=5)
def is_refused_for_good(control: bool) -> Faults:
    """In the control, the restriction still allows Zoe."""
    with beside_a_peer(diamond(200, ["alice", "bob"], [ZOE])) as (net, peer):
        net.install_all()
        [key] = peer.relay(new_keys())
        net.must("restrict", "alice", "zoe" if control else "bob")
        reply = peer.call("ext_keys/void", key_ids=[key["key_ID"]])
        net.must("unrestrict", "alice")
        if reply.status != 503 and net.client("alice").collect("zoe", [key]) == "ok":
            yield f"a void got {reply.status}, and Alice later collected its key"
