"""A master that moved before an upgrade is served without its former home after `finalise` too (docs/operations.md).

CI has no release 0.3.0, so the network only starts with its formats.
"""

import json
import re
from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Faults, Net, bug, bundle, ring, stage
from bugs.rig.lines import Lines
from bugs.rig.operators import Operators


@contextmanager
def moved_before_finalise() -> Iterator[tuple[Net, Lines]]:
    with bundle(ring(west=["alice"], north=[], east=[], south=["bob"])) as net:
        network = json.loads((net.dir / "map.json").read_text())
        del network["formats"]
        (net.dir / "map.json").write_text(json.dumps(network))
        lines = Lines(net)
        net.must("--offline", "sync")
        net.install_all()
        net.wait_for_clean_status()
        net.must("move", "alice", "--node", "east")
        yield net, lines


@bug("S1211", "open", "a new token gets catching_up", seconds=30)
def forced_under_approvals(control: bool) -> Faults:
    """The control leaves the rule off."""
    with moved_before_finalise() as (net, _):
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin(has_rule=not control)
        net.kill("west")
        alice = operators.caller("alice", "east")
        alice.token = "before"
        alice.issue("bob")
        done = operators.admin("olga", "finalise", "--force")
        for approver in "piet", "rui":
            if proposal := re.search(r"admin approve (\S+)", done.stdout + done.stderr):
                operators.admin(approver, "pull")
                done = operators.admin(approver, "approve", proposal[1], "--yes", "--force")
        stage("formats" in json.loads((net["east"].folder / "map.json").read_text()), "the network is finalised")
        alice.token = "after"
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"after `finalise --force`, a new token gets {outcome}"
