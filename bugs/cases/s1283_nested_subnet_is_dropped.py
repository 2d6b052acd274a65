"""A tunnel that has a session passes traffic (docs/tunnels.md#the-firewall)."""

from bugs.cases.k1281_other_end_narrows_the_wider_tunnel import write_settings
from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.net import Net
from bugs.rig.tunnels import Site

WEST, PART, PLANT = ["10.1.0.0/16"], ["10.1.0.0/24"], ["10.2.7.0/24"]
OFFICE = WEST, ["10.2.0.0/16"]


def start(net: Net, senders: list[str]) -> tuple[Site, Site]:
    west, east = Site.both(net)
    must(east.run("ip", "address", "add", "10.2.7.1/32", "dev", "lo"))
    for site in west, east:
        site.start_strongswan()
        write_settings(site, (WEST, ["10.2.0.0/22"]), (senders, PLANT))
        site.start_agent()
    wait_for(
        "the tunnels",
        lambda: (
            west.metric("keyed") == east.metric("keyed") == 2 and west.reaches_far_end()
        ),
    )
    return west, east


def send_to_the_plant(west: Site) -> Faults:
    def is_answered() -> bool:
        return not west.run(
            "ping", "-qc1", "-W0.3", "-I", "10.1.0.1", "10.2.7.1"
        ).returncode

    if within(3, lambda: not is_answered()) and not within(10, is_answered):
        yield "the plant has a key and a session, but passes nothing"
    print(west.swanctl("--list-sas").stdout)


@bug("S1283", "fixed", seconds=20, root=True, programs=PROGRAMS)
def with_a_part_listed_too(control: bool) -> Faults:
    """The plant lists 10.1.0.0/16, and a /24 inside it. In the control it lists only the /16."""
    with up(diamond()) as net:
        west, _ = start(net, WEST if control else WEST + PART)
        yield from send_to_the_plant(west)
