"""A node that was down catches up before it serves (docs/operations.md), even if release 0.2.0 signed what it missed.

That release signed no heads, so the script takes them out of the other nodes' files. The control leaves them in.
"""

import re

from bugs.rig import Faults, bug, ring, stage
from bugs.rig.lines import HALF_A_MEGABIT, served_after_start, with_large_editions


@bug("A61", "fixed", seconds=25)
def the_first_start_after_an_upgrade(control: bool) -> Faults:
    with with_large_editions(ring(a=["alice"], b=[], c=["carol"])) as (net, lines):
        carol = net.caller("carol")
        carol.issue("alice")
        net.stop("c")
        stage(net.admin("revoke", "carol").returncode == 1, "only that node lacks the change")
        for name in "" if control else "ab":
            net.stop(name)
            file = net[name].folder / "edition.json"
            text, count = re.subn(r',\s*"head":\s*\{\s*"head":.*', "}", file.read_text(), flags=re.DOTALL)
            stage(count == 1, "the head is the edition's last member")
            file.write_text(text)
            net.start(name)
            net.settle(name)
        lines.set("c", bytes_per_s=HALF_A_MEGABIT)
        yield from served_after_start(net, carol, "alice", "c")
