"""After a revocation, `status` warns until the peer has acknowledged the voids (docs/gateways.md)."""

import time

from bugs.rig import Faults, bug, diamond, stage, wait_for, within
from bugs.rig.foreign import ZOE, beside_a_peer, new_keys, said
from bugs.rig.gateways import joined


@bug("A1014", "fixed", seconds=20)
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
        is_warned = "abroad" in ours.status().stdout
        stage(theirs.client("zoe").collect("alice", keys) == "ok", "the key is alive abroad")
        if not is_warned:
            yield "`status` gave no warning, and zoe collected a key of the revoked alice"


@bug("A1014", "fixed", seconds=20)
def but_not_for_a_pair_that_both_sides_have_revoked() -> Faults:
    with joined() as (ours, theirs):
        theirs.stop("east")
        ours.must("revoke", "alice")
        wait_for("the warning", lambda: "void" in ours.status().stdout)
        ours.stop("east")
        theirs.start("east")
        theirs.settle()
        theirs.must("revoke", "alice")
        wait_for("the peer's warning", lambda: "void" in theirs.status().stdout)
        ours.start("east")
        ours.settle()
        if not within(60, lambda: all("void" not in net.status().stdout for net in (theirs, ours))):
            yield "a warning stays, although both sides have revoked the pair"


@bug("A1014", "fixed", seconds=10)
def and_an_evacuated_gateway_refuses_no_void_for_good() -> Faults:
    with beside_a_peer(diamond(200, ["alice"], [ZOE])) as (net, peer):
        net.install_all()
        [key] = peer.relay(new_keys())
        net.must("evacuate", "east", "--to", "west")
        if (reply := peer.call("ext_keys/void", key_ids=[key["key_ID"]])).status != 503:
            yield f"a void of a live key got {said(reply)}"
