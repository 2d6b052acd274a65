"""Sites move to better voters by themselves when a node is added or removed (docs/standbys.md)."""

import json
import time

from bugs.rig import Faults, Net, Shape, bug, deploy, links, wait_for, within


def in_a_row(apps: dict[str, list[str]], joined: str, standbys: list[str]) -> Shape:
    return Shape(apps, links(joined, 40), standbys, {name: (km, 0) for km, name in enumerate(apps)})


def is_settled(net: Net) -> bool:
    status = json.loads(net.status("--json").stdout)
    return not status["changing_voters"] and all(node["covered"] is not False for node in status["nodes"])


@bug("S3", "open", "stops west", seconds=25)
def three_arbiters_are_added() -> Faults:
    with deploy(in_a_row({"west": ["alice"], "east": ["bob"]}, "west-east", ["west", "east"])) as net:
        for name in "arbiter1", "arbiter2", "arbiter3":
            net.admin("add-node", name, "--host", net.new_host())
            net.install(name)
            time.sleep(1)
        net.must("replace-witnesses")
        wait_for("the new voters", lambda: is_settled(net))
        net.kill("arbiter1", "west.standby")
        time.sleep(1)
        if net.caller("alice").insist("bob", "enc_keys", seconds=8).status != 200:
            yield f"losing arbiter1 and one machine stops west, whose voters are {net['west'].settings()['witnesses']}"


@bug("S3", "open", "not covered", seconds=50)
def the_arbiters_are_retired() -> Faults:
    apps = {"west": ["alice"], "east": ["bob"], "mid": [], "v1": [], "v2": [], "v3": []}
    with deploy(in_a_row(apps, "west-east west-mid mid-east", ["west", "east", "mid"])) as net:
        for name in "v1", "v2", "v3":
            net.must("retire-node", name)
            net.kill(name)
            time.sleep(3)
        if not within(30, lambda: is_settled(net)):
            yield f"30 s later the sites are not covered, and west's voters are {net['west'].settings()['witnesses']}"
