"""A WireGuard tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md)."""

import json
import re
import sys

from bugs.rig import Faults, bug, diamond, must, run, stage, up, wait_for, within
from bugs.rig.tunnels import Site, preshared_key, private_key, public_key

PROGRAMS = ["wg", "wireguard-go", "nft", "ip", "ping"]
SEND = """
import contextlib, socket, time
link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
link.bind(("10.1.0.1", 0))
while True:
    with contextlib.suppress(OSError):
        link.sendto(b"a secret", ("10.2.7.1", 514))
    time.sleep(0.0002)
"""
WATCH = """
    add table ip watch; add counter ip watch office; add counter ip watch plant
    add chain ip watch in { type filter hook prerouting priority -1000; }
    add rule ip watch in iifname wg-east udp dport 514 counter name office drop
    add rule ip watch in iifname wg-plant udp dport 514 counter name plant drop
"""


def plant(site: Site, interface: str, peer: int, subnet: str, interval_s: int) -> str:
    return f"""
        [[tunnel]]
        name = "plant"
        peer = "{site.peer}"
        interval_s = {interval_s}
        {'connect = "127.0.0.1:7402"' if site.name == "west" else ""}
        wireguard = {{ interface = "{interface}", peer = "{public_key(peer)}", subnets = ["{subnet}"], file = "wg.conf" }}"""


def mend(west: Site) -> Faults:
    """Gives the office the subnets that `--check` prints."""
    refusal = west.check()
    printed = re.findall(r"subnets = (\[.*\])", refusal.stderr)
    if not (refusal.returncode and printed):
        yield "--check takes the nested peers"
        return
    for name, old, new in (
        ("tunnel.toml", '["10.2.0.0/16"]', printed[0]),
        ("wg.conf", "10.2.0.0/16", ",".join(json.loads(printed[0]))),
    ):
        if not west.check().returncode:
            yield f"--check takes the nested peers in {name}"
        (west.folder / name).write_text((west.folder / name).read_text().replace(old, new))
    if not west.check().returncode:
        yield "--check takes the nested peers that the interface still has"
    west.wg("syncconf", west.folder / "wg.conf")
    must(west.check())


def two_peers(interval_s: int, is_removed: bool, is_reloaded: bool = False, is_mended: bool = False) -> Faults:
    """West's one interface has the office for 10.2.0.0/16, and the plant for 10.2.7.0/24. East plays both."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        second = f"[Peer]\nPublicKey = {public_key(3)}\nPresharedKey = {preshared_key(3)}\nEndpoint = 192.0.2.2:51821\nAllowedIPs = 10.2.7.0/24"
        west.start_wireguard(west.wireguards_file() + second)
        east.start_wireguard(east.wireguards_file())
        net.spawn("plant", "ip", "netns", "exec", "east", "wireguard-go", "--foreground", "wg-plant")
        wait_for("WireGuard", lambda: not run("wg", "show", "wg-plant").returncode)
        own = east.wireguards_file().replace(private_key(2), private_key(3)).replace("Port = 51820", "Port = 51821")
        must(run("wg", "setconf", "wg-plant", "/dev/stdin", input=own))
        must(east.run("ip", "link", "set", "wg-plant", "up"))
        west.write_settings(west.wireguard() + plant(west, "wg-west", 3, "10.2.7.0/24", interval_s))
        east.write_settings(east.wireguard() + plant(east, "wg-plant", 1, "10.1.0.0/16", interval_s))
        if is_mended:
            yield from mend(west)
        for site in west, east:
            site.start_agent()
        wait_for("both tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2 and west.reaches_far_end())

        net.spawn("sender", "ip", "netns", "exec", "west", sys.executable, "-c", SEND)
        stage(within(10, lambda: east.count("plant")), "the plant gets its traffic")
        if is_reloaded:
            west.end("agent")
            allowed = re.findall(r"AllowedIPs = (.*)", (west.folder / "wg.conf").read_text())[0]
            west.wg("set", "peer", public_key(2), "allowed-ips", allowed)
        if is_removed:
            west.wg("set", "peer", public_key(3), "remove")
        if within(15, lambda: east.count("office")):
            yield f"{east.count('office')} packets for the plant went to the office"
        if not within(10, west.reaches_far_end):
            yield "the office has lost its own traffic"


@bug("K948", "fixed", seconds=25, root=True, programs=PROGRAMS)
def at_a_rekey(control: bool) -> Faults:
    """In the control no rekey is due."""
    yield from two_peers(120 if control else 1, is_removed=False)


@bug("K948", "fixed", seconds=25, root=True, programs=PROGRAMS)
def while_its_peer_is_missing(control: bool) -> Faults:
    yield from two_peers(120, is_removed=not control, is_mended=True)


@bug("K948", "fixed", seconds=25, root=True, programs=PROGRAMS)
def after_a_reload_with_no_agent(control: bool) -> Faults:
    yield from two_peers(120, is_removed=True, is_reloaded=not control, is_mended=True)


@bug("K948", "fixed", seconds=25, root=True, programs=PROGRAMS)
def an_agent_that_runs_the_refused_layout_drops_a_missing_peers_packets(control: bool) -> Faults:
    yield from two_peers(120, is_removed=not control)


@bug("K948", "open", "went to the office", seconds=15, root=True, programs=PROGRAMS)
def after_a_reload_of_the_refused_layout_with_no_agent(control: bool) -> Faults:
    yield from two_peers(120, is_removed=True, is_reloaded=not control)
