"""While an IPsec tunnel has no session, its traffic is dropped (docs/tunnels.md#strongswan)."""

import time

from bugs.rig import Faults, bug, diamond, must, stage, up, wait_for
from bugs.rig.tunnels import Site

PLANT = """
    [[tunnel]]
    name = "plant"
    peer = "carol"
    connect = "127.0.0.1:7409"
    ipsec.remote_addrs = ["192.0.2.3"]
    ipsec.children.net = { local_ts = ["10.1.0.0/16"], remote_ts = ["10.2.7.0/24"] }
"""
WATCH = """
    add table ip watch; add counter ip watch seen
    add chain ip watch in { type filter hook prerouting priority -1000; }
    add rule ip watch in ip daddr 10.2.7.1 counter name seen
"""


@bug("K947", "fixed", seconds=15, root=True, programs=["swanctl", "nft", "ip", "ping"])
def its_peer_is_down(control: bool) -> Faults:
    """The plant has a part of the office's subnet, and no key. In the control the office's tunnel is down too."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        for site in west, east:
            site.start_strongswan()
            site.write_settings(site.ipsec() + PLANT * (site is west))
        west.start_agent()
        if not control:
            east.start_agent()
            wait_for("the office's tunnel", lambda: west.metric("keyed") and west.reaches_far_end())
        time.sleep(2)
        stage("plant@guard" in west.swanctl("--list-pols").stdout, "the plant's guard is loaded")
        west.run("ping", "-c5", "-i0.05", "-W0.3", "-I", "10.1.0.1", "10.2.7.1")
        if count := east.count("seen"):
            yield f"{count} of 5 packets for the plant went to the office"
