"""After `--check`, a restart interrupts no tunnel, and one tunnel's trouble spares the others (docs/tunnels.md)."""

import time

from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site

PROGRAMS = ["swanctl", "nft", "ip", "ping"]
INTERVAL_S, MAX_AGE_S = 2, 6


def with_lab(site: Site, extra: str) -> str:
    lab = (
        site.ipsec().replace('["10.', '["10.1').replace('"site', '"lab').replace("children.net = {", f"children.net = {{{extra}")
    )
    connect = "connect = '127.0.0.1:7402'" if site.name == "west" else ""
    return f"{site.ipsec()}\n[[tunnel]]\nname = 'lab'\npeer = '{site.peer}'\n{connect}\n{lab}"


@bug("S3046", "fixed", seconds=40, root=True, programs=PROGRAMS)
def in_a_mark(control: bool) -> Faults:
    """West's `lab` gets a value that strongSwan refuses. In the control that is in another setting."""
    with up(diamond()) as net:
        sites = west, _ = Site.both(net)
        for site in sites:
            must(site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo"))
            site.start_strongswan()
            site.write_settings(with_lab(site, ""), INTERVAL_S, MAX_AGE_S)
            site.start_agent()
        wait_for("both tunnels", lambda: all(it.metric("keyed") == 2 for it in sites) and west.reaches_far_end())
        time.sleep(1)
        west.write_settings(with_lab(west, f"{'priority' if control else 'mark_in'} = '0x1O',"), INTERVAL_S, MAX_AGE_S)
        if west.check().returncode:
            return
        west.end("agent")
        west.start_agent()
        time.sleep(MAX_AGE_S + 12)
        if not within(8, west.reaches_far_end):
            print(net.log("west-agent"))
            yield f"`office` was not changed and passes nothing, with keyed = {west.metric('keyed')} and barred = {west.metric('barred')}"


@bug("W3483", "fixed", seconds=10, root=True, programs=PROGRAMS)
def at_the_check() -> Faults:
    with up(diamond()) as net:
        west, _ = Site.both(net)
        west.start_strongswan()
        west.write_settings(with_lab(west, "mark_in = '0x10',"), INTERVAL_S, MAX_AGE_S)
        must(west.check())
        west.write_settings(with_lab(west, "mark_in = '0x1O',"), INTERVAL_S, MAX_AGE_S)
        if west.check().returncode == 0:
            yield "`--check` passes a mark that is no number"
