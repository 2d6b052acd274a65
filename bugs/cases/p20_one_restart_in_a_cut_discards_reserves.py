"""A node discards its reserves only if so many witnesses restart "that the rest are no quorum" (docs/protocol.md).

West is cut off from all peers for 12 s. Meanwhile one of its three witnesses restarts. The other two run throughout, so
they are a quorum. The cut ends. West's links yield no key, so Alice lives on the reserves. The control restarts no witness.
"""

import time
from collections import Counter

from bugs.rig import Faults, bug, diamond, must, paced, rekey, run, up


def nft(text: str) -> None:
    must(run("nft", "-f", "-", input=text))


@bug("P20", "by-timing", "discarded", seconds=45, root=True, programs=["nft"])
def one_witness_restarts_during_a_cut(control: bool) -> Faults:
    with up(diamond(100)) as net:
        nft("add table ip t\nadd chain ip t out { type filter hook output priority 0 ; }\n")
        nft("add chain ip t in { type filter hook input priority 0 ; }\n")
        nft("add rule ip t out ct state new meta skgid 5001 ct mark set 5001\n")
        net.kill("west")
        net["west"].start(group=5001)
        net.settle()
        time.sleep(15)
        for relay in "north", "south":
            must(net.run("fault", "link-cut", "west", relay))
        before, port = net["west"].total("link_reserve_bytes"), net["west"].address("peer")[1]
        rules = "ct mark 5001", f"tcp dport {port}", f"tcp sport {port}"
        nft("".join(f"add rule ip t in {rule} drop\n" for rule in rules))
        time.sleep(10)
        if not control:
            net.kill("north")
            net.start("north")
        time.sleep(2)
        nft("flush chain ip t in\n")
        time.sleep(8)
        after, alice, bob = net["west"].total("link_reserve_bytes"), net.client("alice"), net.client("bob")
        outcomes = Counter(rekey(alice, bob, size=8192) for _ in paced(20, 6))
        print(before, after, outcomes)
        if after < before / 4:
            yield f"west discarded its reserves: {before:.0f} bytes fell to {after:.0f}, and Alice gets {dict(outcomes)}"
