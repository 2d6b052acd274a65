"""With `version_4_ids`, a pair that has had no key sends version 4 IDs, whatever another pair sends (docs/gateways.md)."""

from uuid import UUID

from bugs.rig import Faults, bug, diamond
from bugs.rig.foreign import Body, beside_a_peer, foreign, relayed, wait_for_books


def only_version_4_for_yann(call: Body) -> list[Body]:
    is_refused = (
        call["target_sae_ids"] == ["yann"]
        and UUID(call["keys"][0]["key_id"]).version != 4
    )
    return [relayed(call) | ({"ack_status": "failed"} if is_refused else {})]


@bug("S1010", "fixed", seconds=10)
def with_two_peers(control: bool) -> Faults:
    """One mock plays both. In the control, no key goes to the first."""
    behind = [
        foreign("zoe", "alice"),
        foreign("yann", "carol") | {"behind": "strict", "version_4_ids": True},
    ]
    with beside_a_peer(diamond(200, ["alice", "carol"], behind)) as (net, peer):
        file = net.dir / "nodes/east/gateway.toml"
        first, host = file.read_text(), net["east"].address()[0]
        second = first.replace("'abroad'", "'strict'").replace(
            f"{host}:9020", f"{host}:9021"
        )
        file.write_text(first + second)
        peer.on_keys = only_version_4_for_yann
        net.install_all()
        wait_for_books(net)
        if not control:
            net.client("alice").issue("zoe")
        if (
            outcome := net.client("carol").insist("yann", "enc_keys", seconds=5).outcome
        ) != "ok":
            yield f"with `version_4_ids`, carol got {outcome} from a peer that takes only version 4"
