"""A WireGuard tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md)."""

from bugs.cases.k948_rekey_hands_traffic_to_another_peer import PROGRAMS, WATCH, plant
from bugs.rig import Faults, bug, diamond, must, up, wait_for
from bugs.rig.tunnels import Site, public_key


@bug("K1285", "fixed", seconds=20, root=True, programs=PROGRAMS)
def while_a_peer_is_missing(control: bool) -> Faults:
    """The plant and the lab each have half of the office's /16. In the control the lab has a quarter."""
    subnets = {3: "10.2.0.0/17", 4: "10.2.128.0/18" if control else "10.2.128.0/17"}
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH.replace("udp dport 514", "ip daddr 10.2.7.1")))
        peer = "[Peer]\nPublicKey = {}\nEndpoint = 192.0.2.2:51821\nAllowedIPs = {}\n".format
        west.start_wireguard(
            west.wireguards_file()
            + "".join(peer(public_key(end), it) for end, it in subnets.items())
        )
        east.start_wireguard(east.wireguards_file())
        lab = plant(west, "wg-west", 4, subnets[4], 120).replace('"plant"', '"lab"')
        west.write_settings(
            west.wireguard() + plant(west, "wg-west", 3, subnets[3], 120) + lab
        )
        east.write_settings(east.wireguard())
        for site in west, east:
            site.start_agent()
        wait_for("the office", lambda: west.metric("keyed") and east.metric("keyed"))
        west.wg("set", "peer", public_key(3), "remove")
        west.run("ping", "-c20", "-i0.25", "-W0.3", "-I", "10.1.0.1", "10.2.7.1")
        print(net.log("west-agent"))
        if count := east.count("office"):
            yield f"{count} of 20 packets for the plant went to the office"
