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


@bug("S1211", "fixed", seconds=30)
def forced_under_approvals(control: bool) -> Faults:
    """The control leaves the rule off."""
    yield from force(has_rule=not control, was_proposed=False)


@bug("S1211", "fixed", seconds=30)
def lost_since_the_proposal() -> Faults:
    yield from force(has_rule=True, was_proposed=True)


def force(has_rule: bool, was_proposed: bool) -> Faults:
    with moved_before_finalise() as (net, _):
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin(has_rule=has_rule)
        early = was_proposed and re.findall(r"admin approve (\S+)", operators.admin("olga", "finalise").stdout)[0]
        net.kill("west")
        if early:
            operators.admin("piet", "pull")
            done = operators.admin("piet", "approve", early, "--yes", "--force")
            if done.returncode != 2 or "would await its tokens" not in done.stderr:
                yield f"a proposal that names no recorders for west was not refused: {done.stderr}"
                return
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
