"""A tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md#the-firewall)."""

from pathlib import Path

from bugs.cases.k947_ipsec_traffic_takes_a_wider_tunnel import WATCH
from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site

Children = dict[str, tuple[list[str], list[str]]]
"""Each one's subnets at west, and at east."""


def write_settings(site: Site, children: Children) -> None:
    plant = site.ipsec().replace('"site', '"plant').partition("children.")[0]
    for name, subnets in children.items():
        plant += f"children.{name} = {{ local_ts = {subnets[site.here - 1]}, remote_ts = {subnets[site.there - 1]} }}\n"
    connect = 'connect = "127.0.0.1:7402"' * (site.name == "west")
    site.write_settings(f'{site.ipsec()}[[tunnel]]\nname = "plant"\npeer = "{site.peer}"\n{connect}{plant}')


def send_to_the_lab(at_both: Children, at_west: Children) -> Faults:
    """Only west's file gives the plant what 10.1.0.1 sends to 10.2.7.1. The office has 10.2.0.0/16."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        must(east.run("ip", "address", "add", "10.2.7.1/32", "dev", "lo"))
        for site, children in (west, at_both | at_west), (east, at_both):
            must(site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo"))
            site.start_strongswan()
            write_settings(site, children)
            site.start_agent()
        wait_for("the tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2 and west.reaches_far_end())

        def ten_have_arrived() -> bool:
            west.run("ping", "-c2", "-i0.5", "-W0.3", "-I", "10.1.0.1", "10.2.7.1")
            return east.count("seen") >= 10

        within(10, ten_have_arrived)
        print(west.swanctl("--list-sas").stdout, net.log("west-agent"))
        if count := east.count("seen"):
            yield f"{count} packets for the lab went by another tunnel"


@bug("K1092", "fixed", seconds=15, root=True, programs=PROGRAMS)
def in_a_child_that_is_up(control: bool) -> Faults:
    """IKE narrows the child to what both ends have. In the control the new subnet has a child of its own."""
    near, far, lab = ["10.1.0.0/16"], ["10.12.0.0/16"], ["10.2.7.0/24"]
    yield from send_to_the_lab({"net": (near, far)}, {"lab": (near, lab)} if control else {"net": (near, far + lab)})


@bug("K1092", "fixed", seconds=15, root=True, programs=PROGRAMS)
def beside_a_child_for_other_senders(control: bool) -> Faults:
    """The child that is up has the same far subnet as the new one. In the control it has another."""
    lab = ["10.2.7.0/24"]
    yield from send_to_the_lab({"net": (["10.11.0.0/16"], ["10.12.0.0/16"] if control else lab)}, {"lab": (["10.1.0.0/16"], lab)})


@bug("K1092", "fixed", seconds=15, root=True, programs=PROGRAMS)
def in_the_near_subnets(control: bool) -> Faults:
    """In the control the child that is up has another far subnet."""
    near, lab, senders = ["10.11.0.0/16"], ["10.2.7.0/24"], ["10.1.0.0/16"]
    if control:
        yield from send_to_the_lab({"net": (near, ["10.12.0.0/16"])}, {"lab": (senders, lab)})
    else:
        yield from send_to_the_lab({"net": (near, lab)}, {"net": (near + senders, lab)})


@bug("K1092", "fixed", seconds=15, root=True, programs=PROGRAMS)
def a_renamed_child_goes_on(control: bool) -> Faults:
    """East's agent is down, so no new key comes. The control keeps the name."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        subnets = ["10.1.0.0/16", "fd01::/64"], ["fd02::/64", "10.3.7.0/24"]
        must(east.run("ip", "address", "add", "10.3.7.1/32", "dev", "lo"))
        for site in west, east:
            must(site.run("ip", "address", "add", f"fd0{site.here}::1/128", "dev", "lo"))
            site.start_strongswan()
            write_settings(site, {"net": subnets})
            site.start_agent()

        def reaches_the_lab() -> bool:
            return not west.run("ping", "-qc1", "-W0.3", "-I", "10.1.0.1", "10.3.7.1").returncode

        wait_for("the tunnels", lambda: west.metric("keyed") == east.metric("keyed") == 2 and reaches_the_lab())
        wait_for("its record", lambda: '"trial":null' in Path("/run/west-agent/plant.json").read_text())
        for site in east, west:
            site.end("agent")
        write_settings(west, {"net" if control else "lab": subnets})
        west.start_agent()
        wait_for("the agent", lambda: west.metric("keyed") == 2)
        if not within(10, reaches_the_lab):
            yield "the child passes nothing"
