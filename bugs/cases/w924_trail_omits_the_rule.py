"""The trail has each change of configuration, with its old and new values (docs/storage.md).

One approved change drops Rui from the operators, and another turns two-person control off.
The control makes two other approved changes, and looks for those.
"""

import json
import re

from bugs.rig import Faults, bug, deploy, diamond, must, ring
from bugs.rig.operators import Operators


@bug("W924", "fixed", seconds=10)
def operators_and_approvals(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        operators = Operators(net, "olga", "piet", "rui", "sam")
        operators.begin()
        edits = [("rui", r"(?m)^operators\.rui.*", ""), ("approvals", r"(?m)^(approvals|operators).*", "")]
        others = [("renamed", 'name = "n"', 'name = "renamed"'), ("kbps", r"kbps = 200", "kbps = 150")]
        for word, old, new in others if control else edits:
            before = {json.dumps(entry) for entry in net.trail("--events")}
            net.file.write_text(re.sub(old, new, net.file.read_text()))
            must(operators.change("apply", net.file))
            added = " ".join({json.dumps(entry) for entry in net.trail("--events")} - before)
            if word not in added:
                said = set(re.findall(r'"what": "([^"]*)', added))
                yield f"no entry mentions {word}, and the trail says {said}"


@bug("W924", "fixed", seconds=15)
def relays_and_the_word_that_a_node_has_stopped() -> Faults:
    with deploy(diamond()) as net:
        net.file.write_text(net.must("export").stdout.replace("relay_only = true", "relay_only = false"))
        net.must("apply", net.file)
        net.stop("west")
        net.admin("move", "alice", "--node", "east", "--stopped")
        trail = " ".join(str(entry.get("details", {}).get("what")) for entry in net.trail("--events"))
        for line in 'change node "south": relay_only true -> false', 'vouch that node "west" has stopped':
            if line not in trail:
                yield f"no entry says {line}"
