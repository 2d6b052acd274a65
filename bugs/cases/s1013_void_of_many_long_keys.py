"""With every machine running, a void of up to 1,024 IDs gets its answer (docs/gateways.md)."""

import base64
import os

from bugs.rig import Faults, bug, diamond, stage, within
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books


@bug("S1013", "fixed", seconds=25)
def that_have_been_collected(control: bool) -> Faults:
    """They have 8,192 bits, or 256 in the control."""
    with beside_a_peer(diamond(5000, ["alice"], [foreign("zoe", "alice")])) as (net, peer):
        net.install_all()
        wait_for_books(net)
        alice, sent, size = net.client("alice"), peer.relay(new_keys()), 32 if control else 1024
        for _ in range(20):
            keys = peer.relay([key | {"key": base64.b64encode(os.urandom(size)).decode()} for key in new_keys(16)])
            stage(alice.collect("zoe", keys) == "ok", "the keys are collected")
            sent += keys
        void = {"initiator_sae_id": "zoe", "target_sae_ids": ["alice"], "key_ids": [key["key_ID"] for key in sent]}
        if not within(10, lambda: peer.post("ext_keys/void", void).status != 503):
            yield f"a void of {len(sent)} keys got only 503 for 10 s"
