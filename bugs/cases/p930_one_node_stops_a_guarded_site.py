"""A key can be collected while its master's node is down (docs/protocol.md#what-each-failure-costs).

The network has three nodes, and the master lives at the recorder of the slave's node. In the control the slave has no
recovery node.
"""

import json
import time
from typing import Any

from bugs.rig import Client, Faults, Net, bug, deploy, ring, stage, wait_for


def recorder_of_west(net: Net) -> str | None:
    report: Any = Client("", net["west"].address(), net.identity("operator")).ask("GET", "/admin/v1/status").body
    number = report["status"]["machine"].get("recorder")
    return None if number is None else str(json.loads((net.dir / "map.json").read_text())["nodes"][number]["name"])


@bug("P930", "fixed", seconds=25)
def in_a_network_of_three(control: bool) -> Faults:
    bob = {"name": "bob", "recovery": None if control else "east"}
    with deploy(ring(west=[bob], east=["at-east"], south=["at-south"])) as net:
        slave, keys = net.client("bob"), {node: net.client(f"at-{node}").issue("bob") for node in ("east", "south")}
        for node in keys:
            warm_up = net.client(f"at-{node}").issue("bob")
            stage(slave.collect(f"at-{node}", warm_up) == "ok", "the slave collects while all nodes run")
        wait_for("a recorder", lambda: recorder_of_west(net))
        time.sleep(3)
        node = recorder_of_west(net) or "east"
        net.kill(node)
        if (outcome := slave.collect(f"at-{node}", keys[node], seconds=10)) != "ok":
            yield f"the slave got {outcome} for 10 s, with only its master's node down"
