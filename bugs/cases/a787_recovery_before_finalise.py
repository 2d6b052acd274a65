"""A lost site's applications are recovered (docs/recovery.md), also while the map has release 0.3.0's formats.

Their recovery node is no witness, so it goes by the lists in the site's signed settings.
"""

import json
import re

from bugs.cases.l684_pull_forgets_a_recovery import shape
from bugs.cases.w1190_home_on_a_losing_edition import is_recovered_in_an_outage
from bugs.rig import Faults, bug, bundle, within


@bug("A787", "fixed", seconds=30)
def a_true_one_is_believed() -> Faults:
    with bundle(shape(False)) as net:
        network, settings = json.loads((net.dir / "map.json").read_text()), net.dir / "nodes/west/node.toml"
        del network["formats"]
        for node in network["nodes"]:
            node.pop("witness_lists", None)
        (net.dir / "map.json").write_text(json.dumps(network))
        settings.write_text(re.sub(r"(?m)^witnesses = [^]]*]", 'witnesses = ["r", "s", "t"]', settings.read_text()))
        net.must("--offline", "sync")
        net.install_all()
        net.caller("alice").issue("bob")
        if not within(60, lambda: is_recovered_in_an_outage(net, "alice")):
            yield "east never serves Alice"
