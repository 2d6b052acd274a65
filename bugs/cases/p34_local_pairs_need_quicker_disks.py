"""A disk must sync in under 90 ms (docs/storage.md). Here every disk takes 80 ms, and in the control 40 ms."""

import time
from collections import Counter

from bugs.rig import Faults, bug, diamond, rekey, up


@bug("P34", "by-timing", "were refused", seconds=20, programs=["cc"])
def within_a_lone_node(control: bool) -> Faults:
    with up(diamond(400, west=["alice", "carol"]), shim=True) as net:
        time.sleep(3)
        alice, carol, outcomes = net.client("alice"), net.client("carol"), Counter[str]()
        alice.issue("carol")
        for name in net.nodes:
            net[name].delay_syncs(40 if control else 80)
        for _ in range(25):
            outcomes[rekey(alice, carol)] += 1
            time.sleep(0.1)
        if outcomes["overloaded"] > 2:
            yield f"rekeys were refused: {dict(outcomes)}"
