"""Restarting an agent after a change to its file interrupts no tunnel (docs/tunnels.md#settings)."""

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.cases.s1090_removed_child_stops_the_rekeys import write_settings
from bugs.rig import Faults, bug, diamond, must, up, wait_for
from bugs.rig.tunnels import Site


def drop_the_lab(end: int, control: bool) -> Faults:
    """The lab leaves one file, and that agent restarts. In the control it stays."""
    with up(diamond()) as net:
        sites = west, _ = Site.both(net)
        for site in sites:
            must(
                site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo")
            )
            site.start_strongswan()
            write_settings(site, has_lab=True)
            site.start_agent()
        ping = "ping", "-qc1", "-W0.3", "-I", "10.11.0.1", "10.12.0.1"
        wait_for(
            "the lab",
            lambda: west.metric("rekeys_total") >= 2 and not west.run(*ping).returncode,
            120,
        )
        sites[end].end("agent")
        write_settings(sites[end], has_lab=control)
        sites[end].start_agent()
        enough = {site: site.metric("rekeys_total") + 3 for site in sites}
        wait_for(
            "three keys at each end, or a stop",
            lambda: all(site.metric("rekeys_total") >= enough[site] for site in sites)
            or any(site.metric("stops_total") for site in sites),
            120,
        )
        print(net.log("west-agent"), net.log("east-agent"))
        if any(site.metric("stops_total") for site in sites):
            yield "the tunnel got no new key, and was stopped"


@bug("S1113", "fixed", seconds=35, root=True, programs=PROGRAMS)
def at_the_master(control: bool) -> Faults:
    yield from drop_the_lab(0, control)


@bug("S1113", "fixed", seconds=35, root=True, programs=PROGRAMS)
def at_the_slave(control: bool) -> Faults:
    yield from drop_the_lab(1, control)
