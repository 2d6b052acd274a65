"""A WireGuard peer loses only another tunnel's subnets, and a restart after a change interrupts no tunnel (docs/tunnels.md)."""

from ipaddress import ip_address, ip_network
from shutil import which

from bugs.cases.k948_rekey_hands_traffic_to_another_peer import PROGRAMS, plant
from bugs.rig import Faults, bug, diamond, up, wait_for, within
from bugs.rig.tunnels import Site, public_key


@bug("S1110", "fixed", seconds=20, root=True, programs=PROGRAMS)
def with_a_third_tunnel_inside(control: bool) -> Faults:
    """The plant grows from 10.2.7.0/24 to 10.2.6.0/23, inside the office's /16. In the control the lab lies elsewhere."""
    lab = "10.2.9.0/24" if control else "10.2.7.128/25"
    with up(diamond()) as net:
        west, _ = Site.both(net)
        peer = "[Peer]\nPublicKey = {}\nEndpoint = 192.0.2.2:51821\nAllowedIPs = {}\n".format
        west.start_wireguard(
            west.wireguards_file()
            + peer(public_key(3), "10.2.7.0/24")
            + peer(public_key(4), lab)
        )

        def allowed(end: int) -> list[str]:
            return next(
                it.split()[1:]
                for it in west.wg("show", "allowed-ips").splitlines()
                if public_key(end) in it
            )

        def has(end: int, address: str) -> bool:
            return any(
                ip_address(address) in ip_network(it)
                for it in allowed(end)
                if "/" in it
            )

        def start_with(subnet: str) -> None:
            third = plant(west, "wg-west", 4, lab, 120).replace('"plant"', '"lab"')
            west.write_settings(
                west.wireguard() + plant(west, "wg-west", 3, subnet, 120) + third
            )
            west.start_agent()

        start_with("10.2.7.0/24")
        wait_for("the cut", lambda: "10.2.6.0/24" in west.wg("show", "allowed-ips"))
        west.end("agent")
        west.wg("set", "peer", public_key(3), "allowed-ips", "10.2.6.0/23")
        # Both tunnels then look before either cuts, on a busy host too.
        (west.folder / "wg").write_text(
            f'#!/bin/sh\n[ "$1" = addconf ] && sleep 2\nexec {which("wg")} "$@"\n'
        )
        (west.folder / "wg").chmod(0o700)
        start_with("10.2.6.0/23")
        wait_for(
            "both cuts",
            lambda: not has(2, "10.2.6.1") and not has(3, lab.split("/")[0]),
        )
        if not within(10, lambda: has(3, "10.2.6.1")):
            yield "no peer has 10.2.6.0/24, which is the plant's"
        print(west.wg("show", "allowed-ips"))
