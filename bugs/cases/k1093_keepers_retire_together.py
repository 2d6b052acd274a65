"""No change retires most of the nodes that keep a gateway's IDs (docs/gateways.md#one-pair-for-each-id)."""

import tomllib

from bugs.rig import Faults, Shape, bug, diamond, links, stage
from bugs.rig.foreign import ZOE, beside_a_peer, new_keys, wait_for_books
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


@bug("K1093", "fixed", seconds=30)
def one_by_one(control: bool) -> Faults:
    """In the control no key has crossed, so the last may go."""
    shape = Shape({"a": ["alice"], "east": [ZOE]}, links("a-b b-c c-a a-x b-y x-y east-x east-y", 200))
    with beside_a_peer(shape) as (net, peer):
        net.install_all()
        wait_for_books(net)
        if not control:
            stage(net.client("alice").collect("zoe", peer.relay(new_keys()), 30) == "ok", "Alice collects her key")
        net.must("revoke", "zoe")
        # This peer acknowledges no void. The gateway's two neighbours stay, so no ID is lost with it.
        net.must("retire-node", "east", "--force")
        net.must("retire-node", "x")
        said = net.admin("retire-node", "y")
        if control and said.returncode != 0:
            yield f"a last keeper with no IDs was kept: {said.stderr}"
        if not control and "must remember them for" not in said.stderr:
            yield f"the last keeper was not kept from retiring: {said.stderr}"
