"""A tunnel that has a session passes traffic (docs/tunnels.md#the-firewall)."""

from ipaddress import ip_address, ip_network

from bugs.cases.k1744_printed_subnets_leave_traffic_unguarded import (
    advised,
    write_settings,
)
from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.cases.s1283_nested_subnet_is_dropped import OFFICE, PART, WEST
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site


def in_use(subnets: list[str], end: int) -> list[str]:
    """Those in which the gateway at that end has an address."""
    return [it for it in subnets if any(ip_address(own) in ip_network(it) for own in (f"10.{end}.0.1", f"192.0.2.{end}"))]


@bug("S1301", "fixed", seconds=20, root=True, programs=PROGRAMS)
def for_one_subnet_of_a_branch(control: bool) -> Faults:
    """Beside the office's tunnel, one /24 of west has its default route through east. In the control all of west has.

    Each end takes the subnets that `--check` prints, as far as the manual says for ESP in user space.
    """
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            # Or ESP in user space would route IKE into the tunnel.
            must(site.run("ip", "rule", "add", "to", "192.0.2.0/24", "lookup", "main", "priority", 100))
            site.start_strongswan()
            pairs = {"office": OFFICE, "plant": (WEST if control else PART, ["0.0.0.0/0"])}
            tunnels = {name: [(it[site.here - 1], it[site.there - 1])] for name, it in pairs.items()}
            master_of = list(tunnels) * (site is west)
            write_settings(site, tunnels, master_of)
            tunnels = {name: [(in_use(near, site.here), in_use(far, site.there)) for near, far in children] for name, children in (tunnels | advised(site)).items()}
            write_settings(site, tunnels, master_of)
            must(site.check())
            site.start_agent()
        wait_for("the tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2)
        if not within(8, west.reaches_far_end):
            yield "both tunnels have a key and a session, but 10.1.0.1 gets no answer from 10.2.0.1"
        print(east.swanctl("--list-sas").stdout, net.log("east-agent"))
