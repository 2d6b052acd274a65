"""A site with a standby keeps rekeying if one of its machines is cut off (docs/standbys.md).

For 5 s one machine of west receives no packet, while its own still leave, as after a bad firewall rule. Alice asks its
partner. This is done to the standby and to the active machine, three times each. The control drops both directions.
"""

import time
from collections import Counter
from dataclasses import replace

from bugs.rig import Faults, bug, diamond, must, now, paths, run, up

# A machine's group marks the connections that it opens.
GROUPS = {"west": 5001, "west.standby": 5002}
TABLE = """
add table ip t
add chain ip t out { type filter hook output priority 0 ; }
add chain ip t in { type filter hook input priority 0 ; }
add rule ip t out ct state new ct mark set meta skgid map { 5001 : 5001, 5002 : 5002 }
"""


def nft(text: str) -> None:
    must(run("nft", "-f", "-", input=text))


@bug("S17", "fixed", "hears nothing", seconds=70, cores=2, root=True, programs=["nft"])
def one_machine_hears_nothing(control: bool) -> Faults:
    with up(replace(diamond(standbys=["west"]), links=paths(30, "north", "south", "centre"))) as net:
        nft(TABLE)
        for name, group in GROUPS.items():
            net.kill(name)
            time.sleep(1)
            net[name].start(group=group)
            time.sleep(1)
            net.settle()
        for role in ["standby", "active"] * 3:
            net.settle()
            time.sleep(3)
            net.settle()
            partner, victim = sorted(GROUPS, key=lambda name: net[name].total(f'role{{role="{role}"}}'))
            ports = ", ".join(str(net[victim].address(listener)[1]) for listener in ("api", "peer", "monitor"))
            rules = [f"tcp dport {{ {ports} }}", f"ct mark {GROUPS[victim]} ct direction reply"]
            rules += [f"tcp sport {{ {ports} }}", f"ct mark {GROUPS[victim]}"] * control
            alice = net.client("alice", partner)
            alice.issue("bob")
            time.sleep(1)
            nft("".join(f"add rule ip t in {rule} drop\n" for rule in rules))
            seen, until = Counter[str](), now() + 5
            time.sleep(0.5)
            while now() < until:
                seen[alice.call("bob", "enc_keys").outcome] += 1
                time.sleep(0.05)
            nft("flush chain ip t in\n")
            if seen["ok"] < seen.total() / 2:
                yield f"while the {role} machine hears nothing, its partner gives {dict(seen)}"
