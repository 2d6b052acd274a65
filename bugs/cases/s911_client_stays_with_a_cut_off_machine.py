"""Given both machines' URLs, a client uses whichever can serve it, also for a key that crossed a gateway.

It needs the package from crates/python.
"""

import importlib

from bugs.rig import Faults, Net, bug, diamond, must, run, stage, wait_for
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books

WEST, OTHERS = 61_001, 61_002
"""Groups, by which the firewall tells the processes' sockets apart."""


def start_in_groups(net: Net) -> None:
    net.install("links")
    for folder in sorted(net.dir.glob("nodes/*")):
        net.add(folder.name, folder).start(group=WEST if folder.name == "west" else OTHERS)
    net.settle()
    wait_for_books(net)


def cut_off_west(net: Net) -> None:
    """From the other machines, by a firewall that rejects. Applications still reach it."""
    others = ", ".join(net[name].address()[0] for name in net.nodes if name != "west")
    rules = f"""table ip cut {{
        chain output {{
            type filter hook output priority 0
            meta skgid {WEST} ip daddr {{ {others} }} ct mark set 1
            meta skgid {OTHERS} ip daddr {net["west"].address()[0]} ct mark set 1
        }}
        chain input {{
            type filter hook input priority 0
            ct mark 1 tcp flags & rst == 0 reject with tcp reset
        }}
    }}
    """
    must(run("nft", "-f", "-", input=rules))


@bug("S911", "fixed", seconds=20, root=True, programs=["nft"])
def a_slave_of_a_foreign_master(control: bool) -> Faults:
    """In the control the master is one of our own."""
    with beside_a_peer(diamond(200, ["alice"], ["bob", foreign("zoe", "alice")], ["west"])) as (net, peer):
        start_in_groups(net)
        package, stem = importlib.import_module("keybraid"), net.dir / "apps/alice"
        files = {"ca": net.dir / "ca.pem", "cert": f"{stem}.pem", "key": f"{stem}.key"}
        # Several, since any one slow answer turns a client to the other machine.
        clients = [package.Client(net.urls("west"), **files, deadline=3) for _ in range(8)]
        for client in clients:
            client.status("bob")
        cut_off_west(net)
        partner = net["west.standby"]
        wait_for("the partner", lambda: partner.is_active() and partner.is_ready() and not net["west"].is_ready())
        for client in clients:
            master, keys = ("bob", net.client("bob").issue("alice")) if control else ("zoe", peer.relay(new_keys()))
            try:
                client.collect_key(master, keys[0]["key_ID"])
            except package.Refused as error:
                stage(net.client("alice", "west.standby").collect(master, keys, 2) == "ok", "the partner has no key")
                yield f"the client got {error.reason} until its deadline, although the partner serves the key"
                return
