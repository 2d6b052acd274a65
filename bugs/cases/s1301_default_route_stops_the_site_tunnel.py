"""A tunnel that has a session passes traffic (docs/tunnels.md#the-firewall)."""

from bugs.cases.k1281_other_end_narrows_the_wider_tunnel import write_settings
from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.cases.s1283_nested_subnet_is_dropped import OFFICE, PART, WEST
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site


@bug("S1301", "fixed", seconds=20, root=True, programs=PROGRAMS)
def for_one_subnet_of_a_branch(control: bool) -> Faults:
    """Beside the office's tunnel, one /24 of west has its default route through east. In the control all of west has."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            # Or ESP in user space would route IKE into the tunnel.
            must(site.run("ip", "rule", "add", "to", "192.0.2.0/24", "lookup", "main", "priority", 100))
            site.start_strongswan()
            write_settings(site, OFFICE, (WEST if control else PART, ["0.0.0.0/0"]))
            site.start_agent()
        wait_for("the tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2)
        if not within(8, west.reaches_far_end):
            yield "both tunnels have a key and a session, but 10.1.0.1 gets no answer from 10.2.0.1"
        print(east.swanctl("--list-sas").stdout, net.log("east-agent"))
