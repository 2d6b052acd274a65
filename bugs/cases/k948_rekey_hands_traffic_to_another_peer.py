"""A WireGuard tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md)."""

import json
import os
import re
import sys

from bugs.case import ROOT
from bugs.rig import (
    KEYBRAID,
    Faults,
    bug,
    diamond,
    must,
    run,
    scratch,
    stage,
    up,
    wait_for,
    within,
)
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


def two_peers(interval_s: int, is_removed: bool, is_reloaded: bool = False, is_mended: bool = False, is_in_file_only: bool = False) -> Faults:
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
        if is_in_file_only:
            west.write_settings(west.wireguard().replace("0.0/16", "0.0/22") + plant(west, "wg-west", 3, "10.2.7.0/24", interval_s))
            west.wg("set", "peer", public_key(2), "allowed-ips", "10.2.0.0/22")
        for site in west, east:
            site.start_agent()
        wait_for("both tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2 and west.reaches_far_end())

        net.spawn("sender", "ip", "netns", "exec", "west", sys.executable, "-c", SEND)
        if is_mended:
            stage(within(10, lambda: east.count("plant")), "the plant gets its traffic")
        if west.metric("barred") != (not is_mended):
            yield f"{west.metric('barred')} tunnels are said to be barred"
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


@bug("K948", "fixed", seconds=25, root=True, programs=PROGRAMS)
def after_a_reload_of_the_refused_layout_with_no_agent(control: bool) -> Faults:
    yield from two_peers(120, is_removed=True, is_reloaded=not control)


@bug("K948", "fixed", seconds=25, root=True, programs=PROGRAMS)
def after_a_reload_of_a_file_that_was_not_mended(control: bool) -> Faults:
    yield from two_peers(120, is_removed=True, is_reloaded=not control, is_in_file_only=True)


@bug("K948", "fixed", seconds=15, root=True, programs=PROGRAMS)
def a_wider_peer_comes_and_goes() -> Faults:
    """No tunnel names it, and the agent runs throughout."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            site.start_wireguard(site.wireguards_file())
            site.write_settings(site.wireguard())
            site.start_agent()
        wait_for("the tunnel", lambda: west.metric("keyed") and east.metric("keyed") and west.reaches_far_end())
        west.wg("set", "peer", public_key(3), "allowed-ips", "10.0.0.0/8")
        if not within(15, lambda: west.metric("barred")) or west.reaches_far_end():
            yield "the tunnel passes traffic beside a wider peer"
        west.wg("set", "peer", public_key(3), "remove")
        if not within(15, lambda: not west.metric("barred") and west.reaches_far_end()):
            yield "the tunnel does not come back"


@bug("K948", "fixed", seconds=5, root=True, programs=PROGRAMS)
def the_package_restarts_no_agent_on_a_refused_layout() -> Faults:
    """Stand-ins take the place of systemd, and of what would change the machine."""
    with up(diamond()) as net:
        west, _ = Site.both(net)
        os.makedirs("/run/systemd/system")
        folder = scratch()
        check = f'exec {KEYBRAID.resolve()} "$1" "$2" "$3" {west.folder}/tunnel.toml'
        for program, text in dict.fromkeys(["getent", "install", "systemctl"], "").items() | {("deb-systemd-invoke", 'echo "$@"'), ("keybraid", check)}:
            (folder / program).write_text(f"#!/bin/sh\n{text}\n")
            (folder / program).chmod(0o700)
        (west.folder / "wg.conf").write_text("")
        for subnet, is_safe in ("10.2.7.0/24", False), ("10.3.0.0/16", True):
            west.write_settings(west.wireguard() + plant(west, "wg-west", 3, subnet, 120))
            done = run("sh", ROOT / "packaging/debian/postinst", "configure", env=os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"})
            if ("keybraid-tunnel" in done.stdout, not done.returncode, "keybraid-node" in done.stdout) != (is_safe, is_safe, True):
                yield f"with the plant at {subnet}: {done}"
