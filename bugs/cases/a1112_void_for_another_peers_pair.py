"""A peer that names another's application gets 401 (docs/gateways.md#what-a-peer-sees)."""

from unittest.mock import patch

from bugs.rig import Faults, bug, diamond, stage
from bugs.rig.foreign import ZOE, beside_a_peer, new_keys, said


@bug("A1112", "fixed", seconds=10)
def once_it_is_revoked(control: bool) -> Faults:
    """One mock plays both peers, each at its own port. In the control, nobody is revoked."""
    with beside_a_peer(diamond(200, ["alice"], [ZOE])) as (net, peer):
        file = net.dir / "nodes/east/gateway.toml"
        first, host = file.read_text(), net["east"].address()[0]
        file.write_text(
            first
            + first.replace("'abroad'", "'other'").replace(
                f"{host}:9020", f"{host}:9021"
            )
        )
        net.install_all()
        [key] = peer.relay(new_keys())
        if not control:
            net.must("revoke", "alice")
        with patch("bugs.rig.foreign.PORT", 9021):
            unknown, known = (
                peer.call("ext_keys/void", key_ids=[it["key_ID"]])
                for it in (*new_keys(), key)
            )
        stage(unknown.status == 401, "an unknown ID is refused")
        if known.status == 200:
            yield f"another peer got `{said(known)}` for an ID of zoe's, and 401 for any other"
