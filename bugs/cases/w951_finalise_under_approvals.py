"""`finalise` changes nothing unless every machine knows the same formats, and says what is in force (docs/runbooks.md).

Every machine runs the example `later-release`, which must be built.
"""

import json
import re
from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import KEYBRAID, Faults, Net, bug, deploy, ring, stage
from bugs.rig.operators import Operators

LATER = KEYBRAID.with_name("examples") / "later-release"


def restart(net: Net, name: str, *program: object) -> None:
    net.stop(name)
    net[name].command[:-2] = map(str, program)
    net.start(name)
    net.settle()


def formats(net: Net) -> object:
    return json.loads((net["east"].folder / "map.json").read_text()).get("formats")


@contextmanager
def upgraded(has_rule: bool) -> Iterator[tuple[Net, Operators]]:
    stage(LATER.exists(), f"{LATER} is not built")
    with deploy(ring(west=["alice"], east=["bob"], north=[], south=[])) as net:
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin(has_rule)
        for name in net.nodes:
            restart(net, name, LATER)
        yield net, operators


@bug("W951", "fixed", seconds=20)
def approve_checks_no_release(control: bool) -> Faults:
    """West goes back between the proposal and its approval. In the control it does so before the proposal."""
    with upgraded(has_rule=True) as (net, operators):
        before = formats(net)
        if control:
            restart(net, "west", KEYBRAID, "node")
        proposed = operators.admin("olga", "finalise")
        proposal = re.search(r"admin approve (\S+)", proposed.stdout + proposed.stderr)
        stage(proposal or (control and proposed.returncode == 2), "there is no proposal")
        if not control:
            restart(net, "west", KEYBRAID, "node")
        if proposal:
            operators.admin("piet", "approve", proposal[1], "--yes")
        if formats(net) != before:
            yield "`approve` finalised the network while west ran the earlier release"


@bug("W951", "fixed", seconds=20)
def a_proposal_is_called_final(control: bool) -> Faults:
    """The control leaves the rule off."""
    with upgraded(has_rule=not control) as (net, operators):
        before, said = formats(net), operators.admin("olga", "finalise").stdout
        if "No machine can go back" in said and formats(net) == before:
            yield "`finalise` has only written a proposal, and says that no machine can go back"
