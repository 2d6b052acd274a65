"""While a peer is silent, a master's node holds a bounded number of its keys (journal/decisions/quota-overdraft.md)."""

import uuid
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, diamond, paced
from bugs.rig.foreign import beside_a_peer, foreign, wait_for_books

QUOTA, BATCH, SLAVES = 1024, 128, [f"z{number}" for number in range(40)]


@bug("S3093", "fixed", seconds=80)
def while_a_peer_is_silent(control: bool) -> Faults:
    """The control sends no tokens."""
    with beside_a_peer(diamond(5000, ["alice"], [foreign(name, "alice") for name in SLAVES])) as (net, peer):
        net.install_all()
        net.set_limits("west", "north", "south", "east", quota_keys=QUOTA)
        net.settle()
        wait_for_books(net)
        clients = {name: net.client("alice") for name in SLAVES}
        for name, alice in clients.items():
            alice.issue(name)
        peer.delay_s = 1000

        def ask(name: str) -> None:
            clients[name].token = None if control else uuid.uuid4()
            clients[name].call(name, "enc_keys", {"number": BATCH})

        held = {}
        with ThreadPoolExecutor(len(SLAVES)) as pool:
            for at in paced(2, 61):
                list(pool.map(ask, SLAVES))
                held[at] = int(net["west"].total("uncollected_keys"))
        print({at: keys for at, keys in held.items() if at % 10 == 0})
        if held[60] > 20 * QUOTA + 3 * BATCH * len(SLAVES):
            yield f"west holds {held[60] // QUOTA} quotas of Alice's keys, and gains {(held[60] - held[40]) // 20} keys a second"
