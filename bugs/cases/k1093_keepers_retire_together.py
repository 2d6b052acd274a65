"""No change retires most of the nodes that keep a gateway's IDs (docs/gateways.md#one-pair-for-each-id)."""

import tomllib

from bugs.rig import Faults, bug, diamond
from bugs.rig.foreign import ZOE, beside_a_peer, wait_for_books
from bugs.rig.shapes import toml


@bug("K1093", "fixed", seconds=15)
def by_one_apply() -> Faults:
    with beside_a_peer(diamond(200, ["alice"], [ZOE])) as (net, _):
        net.install_all()
        wait_for_books(net)
        net.must("revoke", "zoe")
        file, leaving = tomllib.loads(net.must("export").stdout), {"east", "north"}
        file["node"] = [node for node in file["node"] if node["name"] not in leaving]
        file["link"] = [
            link for link in file["link"] if leaving.isdisjoint(link["ends"])
        ]
        net.file.write_text(
            "".join(f"{key} = {toml(value)}\n" for key, value in file.items())
        )
        if "one at a time" not in (
            said := net.admin("apply", net.file, "--yes").stderr
        ):
            yield f"two of the three were not kept from retiring: {said}"
