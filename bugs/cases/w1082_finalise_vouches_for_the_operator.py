"""The trail says what each operator did (docs/storage.md#the-audit-trail).

CI has no release 0.3.0, so the network only starts with its formats. West runs, and only the operator's way to it is cut.
The control leaves that alone.
"""

import json

from bugs.rig import Faults, bug, bundle, ring, stage
from bugs.rig.operators import operators_ways


@bug("W1082", "fixed", seconds=20)
def that_a_running_node_has_stopped(control: bool) -> Faults:
    with bundle(ring(west=["alice"], north=[], east=[], south=["bob"])) as net:
        network = json.loads((net.dir / "map.json").read_text())
        del network["formats"]
        (net.dir / "map.json").write_text(json.dumps(network))
        ways = operators_ways(net)
        net.install_all()
        net.wait_for_clean_status()
        net.must("move", "alice", "--node", "east")
        ways["west"].is_cut = not control
        stage(
            "The network has protocol" in net.admin("finalise", "--force").stdout,
            "the network is finalised",
        )
        ways["west"].is_cut = False
        for entry in net.trail("--node", "east", "--events", "changed"):
            if "has stopped" in (what := entry["details"].get("what", "")):
                yield f"west ran throughout and nobody said otherwise, but the trail has the operator {what}"
