"""A tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md#the-firewall)."""

import re

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for
from bugs.rig.tunnels import Site

Subnets = tuple[list[str], list[str]]
"""At west, and at east."""


def write_settings(site: Site, office: Subnets, plant: Subnets | None) -> None:
    def child(subnets: Subnets) -> str:
        return f"children.net = {{ local_ts = {subnets[site.here - 1]}, remote_ts = {subnets[site.there - 1]} }}\n"

    connection = site.ipsec().partition("children.")[0]
    text = connection + child(office)
    if plant:
        connect = 'connect = "127.0.0.1:7402"' * (site.name == "west")
        text += (
            f'[[tunnel]]\nname = "plant"\npeer = "{site.peer}"\n{connect}'
            + connection.replace('"site', '"plant')
            + child(plant)
        )
    site.write_settings(text)


def send_to_the_plant(
    at_west: tuple[Subnets, Subnets], at_east: tuple[Subnets, Subnets | None]
) -> Faults:
    """Each file has the office's subnets, and then the plant's. 10.1.0.1 sends to 10.2.7.1."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("ip", "address", "add", "10.2.7.1/32", "dev", "lo"))
        for site, tunnels in (west, at_west), (east, at_east):
            site.start_strongswan()
            write_settings(site, *tunnels)
            site.start_agent()
        keyed = 2 if at_east[1] else 1
        wait_for(
            "the tunnels",
            lambda: (
                west.metric("keyed") == east.metric("keyed") == keyed
                and west.reaches_far_end()
            ),
        )

        def sent_by_the_office() -> int:
            session = west.swanctl("--list-sas").stdout.partition("office@")[2]
            return int(re.findall(r"out \w+,.* (\d+) packets", session)[0])

        before = sent_by_the_office()
        print(
            west.run(
                "ping", "-c20", "-i0.25", "-W0.3", "-I", "10.1.0.1", "10.2.7.1"
            ).stdout,
            west.swanctl("--list-sas").stdout,
        )
        if count := sent_by_the_office() - before:
            yield f"{count} of 20 packets for the plant went by the office's session"


@bug(
    "K1281",
    "fixed",
    seconds=15,
    root=True,
    programs=PROGRAMS,
)
def while_the_plant_has_no_key(control: bool) -> Faults:
    """West gives the office 10.2.0.0/16. The office's own file lists its /24s, with the plant's. In the control it has the /16."""
    near, wide, plant = ["10.1.0.0/16"], ["10.2.0.0/16"], ["10.2.7.0/24"]
    yield from send_to_the_plant(
        ((near, wide), (near, plant)),
        ((near, wide if control else ["10.2.0.0/24", *plant]), None),
    )


@bug(
    "K1281",
    "fixed",
    seconds=15,
    root=True,
    programs=PROGRAMS,
)
def while_the_plant_is_up(control: bool) -> Faults:
    """The office's own file lists half of the plant's subnet. In the control it has the /16."""
    near, wide = ["10.1.0.0/16"], ["10.2.0.0/16"]
    plant = near, ["10.2.7.0/24"]
    yield from send_to_the_plant(
        ((near, wide), plant),
        ((near, wide if control else ["10.2.0.0/24", "10.2.7.0/25"]), plant),
    )
