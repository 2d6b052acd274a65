"""If the peer says `relayed` within 2 s, the call or the next one gets that key (docs/gateways.md)."""

from concurrent.futures import ThreadPoolExecutor
from queue import Queue

from bugs.rig import Faults, bug, diamond
from bugs.rig.foreign import Body, beside_a_peer, foreign, relayed


@bug("P913", "fixed", seconds=15)
def in_one_call_with_another_pairs(control: bool) -> Faults:
    """The peer acknowledges all that it owes in one call, and owes each until that is taken."""
    with beside_a_peer(diamond(200, ["alice", "carol"], [foreign("zoe", "alice", "carol")])) as (net, peer):
        net.install_all()
        alice, carol = net.client("alice"), net.client("carol")
        alice.issue("zoe", size=128)
        calls: dict[str, Queue[Body]] = {"alice": Queue(), "carol": Queue()}
        peer.on_keys = lambda call: calls[call["initiator_sae_id"]].put(call)
        while calls["carol"].empty():
            carol.call("zoe", "enc_keys")
        owed = [relayed(calls["carol"].get())]
        if not control:
            net.must("revoke", "carol")

        statuses = set()
        with ThreadPoolExecutor() as pool:
            asking = pool.submit(alice.insist, "zoe", "enc_keys", None, 5)
            asking.add_done_callback(lambda _: calls["alice"].put({}))
            while call := calls["alice"].get():
                owed.append(relayed(call))
                statuses.add(status := peer.post("ext_keys/ack", owed).status)
                if status == 200:
                    owed.clear()
        if asking.result().status != 200:
            yield f"alice never got the key that the peer had relayed. Its acknowledgements got {statuses}"
