"""A slave whose reply was lost gets its key by a retry, unless the peer was told that the key is void."""

from bugs.rig import Faults, bug, diamond, stage
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books


@bug("L971", "fixed", seconds=10)
def with_a_token(control: bool) -> Faults:
    """In the control, the void is of another key that has been collected."""
    with beside_a_peer(diamond(200, ["alice"], [foreign("zoe", "alice")])) as (net, peer):
        net.install_all()
        wait_for_books(net)
        other, keys, alice = peer.relay(new_keys()), peer.relay(new_keys()), net.caller("alice")
        stage(alice.collect("zoe", other) == "ok", "the other key is collected")
        alice.token = "one"
        stage(alice.collect("zoe", keys) == "ok", "the key is collected")
        voided = [key["key_ID"] for key in (other if control else keys)]
        reply = peer.post("ext_keys/void", {"initiator_sae_id": "zoe", "target_sae_ids": ["alice"], "key_ids": voided})
        stage(reply.status == 200 and reply.body[0]["ack_status"] == "failed to void", reply)
        if (outcome := alice.collect("zoe", keys)) != "ok":
            yield f"the peer was told `failed to void`, and the slave's retry got {outcome}"
