"""The firewall spares IKE and ESP (docs/tunnels.md#strongswan)."""

from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site

WIDER = """
    [[tunnel]]
    name = "plant"
    peer = "carol"
    connect = "127.0.0.1:7409"
    ipsec.remote_addrs = ["198.51.100.3"]
    ipsec.children.net = { local_ts = ["10.1.0.0/16"], remote_ts = ["192.0.0.0/16"] }
"""
WATCH = """
    add table ip watch; add counter ip watch ike
    add chain ip watch in { type filter hook prerouting priority -1000; }
    add rule ip watch in iifname wire udp dport 500 counter name ike
"""


@bug("S958", "fixed", seconds=20, root=True, programs=["swanctl", "nft", "ip"])
def from_host_to_host(control: bool) -> Faults:
    """The tunnel is between the gateways' own addresses. The control leaves out west's wider tunnel."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        for site in west, east:
            # With ESP in user space, strongSwan would route its own packets into the tunnel.
            must(site.run("ip", "rule", "add", "ipproto", "udp", "lookup", "main", "pref", 100))
            site.start_strongswan()
            hosts = site.ipsec().replace('"10.', '"192.0.2.').replace(".0.0/16", "/32")
            site.write_settings(hosts + WIDER * (site is west and not control))
            site.start_agent()
        wait_for("a try at a session", lambda: "sending packet" in net.log("west-charon"))
        if not within(10, lambda: east.count("ike")):
            yield "no IKE packet left west in 10 s"
        print(net.log("west-agent"), net.log("west-charon"))
