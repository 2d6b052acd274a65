"""The subnets that `tunnel --check` prints at two ends give each packet to one tunnel (docs/tunnels.md#unsafe-layouts)."""

from ipaddress import ip_address, ip_network

from bugs.cases.k1744_printed_subnets_leave_traffic_unguarded import (
    Tunnels,
    advised,
    write_settings,
)
from bugs.rig import Faults, bug, diamond, up
from bugs.rig.tunnels import Site


def holds(subnets: list[str], address: str) -> bool:
    return any(ip_address(address) in ip_network(it) for it in subnets)


@bug("S1745", "fixed", seconds=5, root=True, programs=["nft"])
def for_three_tunnels() -> Faults:
    at_west: Tunnels = {
        "lab": [(["10.1.0.0/16"], ["10.2.0.0/17"])],
        "office": [(["10.1.0.0/17"], ["10.2.0.0/16"])],
        "plant": [(["10.1.0.0/16"], ["10.2.0.0/16"])],
    }
    at_east = {
        name: [(far, near) for near, far in children]
        for name, children in at_west.items()
    }
    with up(diamond()) as net:
        west, east = Site.both(net)
        write_settings(west, at_west, list(at_west))
        write_settings(east, at_east, [])
        at_west, at_east = at_west | advised(west), at_east | advised(east)

    def has(children: list[tuple[list[str], list[str]]], here: str, there: str) -> bool:
        return any(holds(near, here) and holds(far, there) for near, far in children)

    ends = "10.1.128.1", "10.2.0.1"
    if not any(
        has(at_west[name], *ends) and has(at_east[name], *ends[::-1])
        for name in at_west
    ):
        yield f"no tunnel has {ends} at both ends"
