"""A WireGuard tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md)."""

from bugs.cases.k948_rekey_hands_traffic_to_another_peer import PROGRAMS, WATCH, plant
from bugs.rig import Faults, bug, diamond, must, run, up, wait_for, within
from bugs.rig.tunnels import Site, private_key, public_key


@bug("K1091", "fixed", seconds=20, root=True, programs=PROGRAMS)
def after_wg_set_and_a_restart(control: bool) -> Faults:
    """The plant grows from 10.2.7.0/24 to 10.2.6.0/23, inside the office's /16. In the control it begins so."""
    first, second = "10.2.6.0/23" if control else "10.2.7.0/24", "10.2.6.0/23"
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH.replace("udp dport 514", "ip daddr 10.2.6.1")))
        peer = f"[Peer]\nPublicKey = {public_key(3)}\nEndpoint = 192.0.2.2:51821\nAllowedIPs = {first}"
        west.start_wireguard(west.wireguards_file() + peer)
        east.start_wireguard(east.wireguards_file())
        net.spawn("plant", "ip", "netns", "exec", "east", "wireguard-go", "--foreground", "wg-plant")
        wait_for("WireGuard", lambda: not run("wg", "show", "wg-plant").returncode)
        own = east.wireguards_file().replace(private_key(2), private_key(3)).replace("Port = 51820", "Port = 51821")
        must(run("wg", "setconf", "wg-plant", "/dev/stdin", input=own))
        must(east.run("ip", "link", "set", "wg-plant", "up"))
        east.write_settings(east.wireguard() + plant(east, "wg-plant", 1, "10.1.0.0/16", 120))
        east.start_agent()

        def start_with(subnet: str) -> None:
            west.write_settings(west.wireguard() + plant(west, "wg-west", 3, subnet, 120))
            west.start_agent()
            wait_for("both tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2 and west.reaches_far_end())

        def reaches_office() -> int:
            west.run("ping", "-c1", "-W0.3", "-I", "10.1.0.1", "10.2.6.1")
            return east.count("office")

        start_with(first)
        first_list = west.wg("show", "allowed-ips")
        west.end("agent")
        west.wg("set", "peer", public_key(3), "allowed-ips", second)
        start_with(second)
        if within(8, reaches_office):
            yield "the plant's packets went to the office"
        if any("10.2.0.0/16" not in it for it in (first_list, west.wg("show", "allowed-ips"))):
            yield "the agent has changed the office's allowed IPs"
        print(west.wg("show", "allowed-ips"))
