"""A command that exits with 0 is finished, so a moved master needs its former home no more (docs/operations.md).

The line between the two homes is cut, so that nothing depends on timing. The control leaves it.
"""

from bugs.cases.s1211_finalise_leaves_a_moved_master_waiting import (
    moved_before_finalise,
)
from bugs.rig import Faults, bug


@bug("S1213", "fixed", seconds=40)
def then_the_former_home_is_stopped(control: bool) -> Faults:
    with moved_before_finalise() as (net, lines):
        lines.lines[frozenset(("west", "east"))].is_cut = not control
        alice = net.caller("alice")
        alice.token = "before"
        alice.issue("bob")
        if (done := net.admin("finalise")).returncode:
            if control or done.returncode != 1 or "has yet to fetch its masters' tokens" not in done.stderr:
                yield f"`finalise` exited with {done.returncode}: {done.stderr}"
            lines.lines[frozenset(("west", "east"))].is_cut = False
            net.must("finalise")
        net.stop("west")
        alice.token = "after"
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"`finalise` exited with 0, and a new token gets {outcome}"
