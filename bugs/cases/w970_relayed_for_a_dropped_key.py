"""A key that is called `relayed`, and that its slave never had, can be collected."""

from bugs.rig import Faults, bug, diamond, stage, wait_for
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books


def after_a_refused_call(control: bool, is_revoked: bool) -> Faults:
    """In the control, no refused call has named the key."""
    with beside_a_peer(diamond(200, ["alice"], [foreign("zoe", "alice")])) as (net, peer):
        net.install_all()
        wait_for_books(net)
        keys = peer.relay(new_keys())
        if not control:
            stage(net.client("alice").collect("zoe", keys + new_keys()) == "400", "an unknown ID spoils the call")
        if is_revoked:
            net.must("revoke", "alice")
            net.must("enrol", "alice", "--node", "west")
        else:
            void = {"initiator_sae_id": "zoe", "target_sae_ids": ["alice"], "key_ids": [keys[0]["key_ID"]]}
            wait_for("the void", lambda: peer.post("ext_keys/void", void).status == 200)
        wait_for("an answer", lambda: peer.send(keys) in ("relayed", "failed"))
        if peer.send(keys) == "relayed" and (outcome := net.client("alice").collect("zoe", keys)) != "ok":
            yield f"a key that nobody had collected got `relayed`, and its slave got {outcome}"


@bug("W970", "fixed", seconds=10)
def after_a_void(control: bool) -> Faults:
    yield from after_a_refused_call(control, is_revoked=False)


@bug("W970", "fixed", seconds=10)
def after_a_revocation(control: bool) -> Faults:
    yield from after_a_refused_call(control, is_revoked=True)
