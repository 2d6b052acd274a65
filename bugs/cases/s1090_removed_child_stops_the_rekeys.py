"""Restarting an agent after a change to its file interrupts no tunnel, and keys go on coming (docs/tunnels.md#settings)."""

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for
from bugs.rig.tunnels import Site


def write_settings(site: Site, has_lab: bool) -> None:
    lab = f'children.lab = {{ local_ts = ["10.1{site.here}.0.0/16"], remote_ts = ["10.1{site.there}.0.0/16"] }}'
    site.write_settings(site.ipsec() + lab * has_lab, interval_s=8, max_age_s=60)


@bug("S1090", "fixed", seconds=80, root=True, programs=PROGRAMS)
def at_both_ends(control: bool) -> Faults:
    """The lab leaves both files, and both agents restart. In the control it stays."""
    with up(diamond()) as net:
        sites = west, east = Site.both(net)
        for site in sites:
            must(site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo"))
            site.start_strongswan()
            write_settings(site, has_lab=True)
            site.start_agent()
        ping = "ping", "-qc1", "-W0.3", "-I", "10.11.0.1", "10.12.0.1"
        wait_for("the lab", lambda: west.metric("keyed") and east.metric("keyed") and not west.run(*ping).returncode)
        for site in sites:
            site.end("agent")
        for site in sites:
            write_settings(site, has_lab=control)
            site.start_agent()
        wait_for("two keys or a stop", lambda: west.metric("rekeys_total") >= 2 or west.metric("stops_total"), 120)
        print(net.log("west-agent"), net.log("east-agent"))
        if west.metric("stops_total"):
            yield "the tunnel got no new key, and was stopped"
