"""A machine that returns gets in step, and `covered` returns within 30 s of the last fault (docs/standbys.md).

West's first machine returns after a takeover. The standby asks it for its trail, and a stalled disk holds up the answer.
It is then cut off for 3 s, so the answer is lost. The control has the stall and no cut.
"""

import time

from bugs.rig import Faults, Shape, bug, must, paths, run, up, wait_for, within


def nft(text: str) -> None:
    must(run("nft", "-f", "-", input=text))


@bug("S49", "fixed", seconds=25, root=True, programs=["nft", "cc"])
def while_a_page_is_awaited(control: bool) -> Faults:
    shape = Shape({"west": ["alice"], "east": ["bob"]}, paths(100, "north", "south", "mid"), ["west"])
    with up(shape, shim=True) as net:
        nft("add table ip t\nadd chain ip t out { type filter hook output priority 0 ; }\n")
        nft("add chain ip t in { type filter hook input priority 0 ; }\n")
        nft("add rule ip t out ct state new meta skgid 5001 ct mark set 5001\n")
        first, standby = net["west"], net["west.standby"]
        port = first.address("peer")[1]
        net.kill("west")
        wait_for("a takeover", standby.is_active)
        time.sleep(0.3)
        first.start(group=5001)
        wait_for("west to follow", lambda: first.total('role{role="standby"}'))
        first.delay_syncs(-1)
        time.sleep(2.2)
        if not control:
            rules = "ct mark 5001", f"tcp dport {port}", f"tcp sport {port}"
            nft("".join(f"add rule ip t in {rule} drop\n" for rule in rules))
        first.delay_syncs(0)
        time.sleep(3)
        nft("flush chain ip t in\n")
        if not within(30, lambda: first.total("covered") and standby.total("covered")):
            yield "west is not covered 30 s after the last fault"
