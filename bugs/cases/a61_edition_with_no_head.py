"""A node that was down catches up before it serves (docs/operations.md), even if release 0.2.0 signed what it missed.

That release signed no heads, so the script takes them out of the nodes' files. The control leaves them in.
"""

import json
import re

from bugs.rig import Faults, bug, ring, stage
from bugs.rig.lines import HALF_A_MEGABIT, served_after_start, with_large_editions


@bug("A61", "fixed", seconds=25)
def the_first_start_after_an_upgrade(control: bool) -> Faults:
    yield from a_start_with_no_head_at("" if control else "abc")


@bug("A61", "fixed", seconds=25)
def the_old_release_signs_after_the_new(control: bool) -> Faults:
    """It can do that only during an upgrade, through nodes that have yet to hear of the new."""
    yield from a_start_with_no_head_at("" if control else "ab", is_upgrading=True)


def a_start_with_no_head_at(names: str, is_upgrading: bool = False) -> Faults:
    with with_large_editions(ring(a=["alice"], b=[], c=["carol"])) as (net, lines):
        if is_upgrading:
            file = net.dir / "map.json"
            file.write_text(json.dumps(json.loads(file.read_text()) | {"format": 1}))
            net.must("sync")
        carol = net.caller("carol")
        carol.issue("alice")
        net.stop("c")
        stage(net.admin("revoke", "carol").returncode == 1, "only that node lacks the change")
        for name in names:
            if name != "c":
                net.stop(name)
            file = net[name].folder / "edition.json"
            text, count = re.subn(r',\s*"head":\s*\{\s*"head":.*', "}", file.read_text(), flags=re.DOTALL)
            stage(count == 1, "the head is the edition's last member")
            file.write_text(text)
            if name != "c":
                net.start(name)
                net.settle(name)
        lines.set("c", bytes_per_s=HALF_A_MEGABIT)
        yield from served_after_start(net, carol, "alice", "c")
