"""While a machine is silent or catching up, a peer's void gets 503 (docs/gateways.md#what-a-peer-sees)."""

from bugs.rig import Faults, bug, diamond, wait_for
from bugs.rig.foreign import ZOE, beside_a_peer, new_keys


@bug("P1341", "fixed", seconds=15)
def is_refused_for_good(control: bool) -> Faults:
    """The gateway's book is replaced while Alice's node is down. In the control, the restriction still allows Zoe."""
    with beside_a_peer(diamond(200, ["alice", "bob"], [ZOE])) as (net, peer):
        net.install_all()
        [key] = peer.relay(new_keys())
        net.must("restrict", "alice", "zoe" if control else "bob")
        net.stop("west", "east")
        for file in list(net["east"].data.rglob("crossings.db*")):
            file.unlink()
        net.start("east")
        wait_for(
            "the gateway to answer", lambda: peer.post("ext_keys", {}).status == 400
        )
        reply = peer.call("ext_keys/void", key_ids=[key["key_ID"]])
        net.start("west")
        net.settle()
        net.must("unrestrict", "alice")
        if reply.status != 503 and net.client("alice").collect("zoe", [key]) == "ok":
            yield f"a void got {reply.status}, and Alice later collected its key"
