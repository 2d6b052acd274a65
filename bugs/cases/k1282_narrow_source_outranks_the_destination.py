"""A tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md#the-firewall)."""

import json
import re
from ipaddress import ip_network

from bugs.cases.k947_ipsec_traffic_takes_a_wider_tunnel import WATCH
from bugs.cases.k1281_other_end_narrows_the_wider_tunnel import (
    send_to_the_plant,
    write_settings,
)
from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site


@bug("K1282", "fixed", seconds=15, root=True, programs=PROGRAMS)
def while_both_are_up() -> Faults:
    """The office has the wider far subnet, but the narrower near one. Each end takes the subnets that `--check` prints."""
    office, plant = (["10.1.0.0/24"], ["10.2.0.0/16"]), (["10.1.0.0/16"], ["10.2.4.0/22"])
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("ip", "address", "add", "10.2.7.1/32", "dev", "lo"))
        for site in west, east:
            write_settings(site, office, plant)
            printed = re.findall(r'tunnel "office".* use local_ts = (\[.*?\]) and remote_ts = (\[.*?\])', site.check().stderr)
            if not printed:
                yield f"--check takes the nested tunnels at {site.name}"
                return
            near, far = map(json.loads, printed[0])
            # ESP in user space needs an address in each.
            for subnet in near:
                must(site.run("ip", "address", "replace", f"{ip_network(subnet)[1]}/32", "dev", "lo"))
            write_settings(site, (near, far) if site is west else (far, near), plant)
            must(site.check())
            site.start_strongswan()
            site.start_agent()
        wait_for("the tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2 and west.reaches_far_end())

        def sent_by_the_office() -> int:
            session = west.swanctl("--list-sas").stdout.partition("office@")[2]
            return int(re.findall(r"out \w+,.* (\d+) packets", session)[0])

        before = sent_by_the_office()
        if west.run("ping", "-c20", "-i0.25", "-W0.3", "-I", "10.1.0.1", "10.2.7.1").returncode:
            yield "the plant passes nothing"
        if count := sent_by_the_office() - before:
            yield f"{count} of 20 packets for the plant went by the office's session"


@bug("K1282", "fixed", seconds=20, root=True, programs=PROGRAMS)
def a_wider_session_from_the_file_before() -> Faults:
    """West restarts with a part of the office's subnet given to the plant, while no new key can come."""
    near = ["10.1.0.0/16"]
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        for site in west, east:
            site.start_strongswan()
            write_settings(site, (near, ["10.2.0.0/16"]), None)
            site.start_agent()
        wait_for("the office", lambda: west.metric("keyed") and east.metric("keyed") and west.reaches_far_end())
        for site in east, west:
            site.end("agent")
        write_settings(west, (near, ["10.2.0.0/22"]), (near, ["10.2.7.0/24"]))
        west.start_agent()
        wait_for("the plant's guard", lambda: "plant@guard" in west.swanctl("--list-conns").stdout)
        within(2, lambda: "office@" not in west.swanctl("--list-sas").stdout)
        west.run("ping", "-c5", "-i0.05", "-W0.3", "-I", "10.1.0.1", "10.2.7.1")
        if count := east.count("seen"):
            yield f"{count} of 5 packets for the plant went to the office"
        east.start_agent()
        if not within(20, west.reaches_far_end):
            yield "the office does not come back"


@bug("K1282", "fixed", seconds=15, root=True, programs=PROGRAMS)
def in_the_refused_layout(control: bool) -> Faults:
    """The office has the wider far subnet, but the narrower near one. In the control both have the same near one."""
    office = ["10.1.0.0/16" if control else "10.1.0.0/24"], ["10.2.0.0/16"]
    plant = ["10.1.0.0/16"], ["10.2.4.0/22"]
    yield from send_to_the_plant((office, plant), (office, plant))
