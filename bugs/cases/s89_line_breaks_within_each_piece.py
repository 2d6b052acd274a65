"""A transfer that breaks goes on where it stopped (journal/decisions/heads-and-pieces.md).

A node that missed a change starts on lines of 0.5 Mbit/s, which break every 8 s. The edition needs 12 s to cross one.
In the control they do not break.
"""

import time

from bugs.rig import Faults, bug, ring, stage, within
from bugs.rig.lines import HALF_A_MEGABIT, with_large_editions


@bug("S89", "fixed", seconds=60)
def a_start_on_lines_that_break(control: bool) -> Faults:
    with with_large_editions(ring(a=["alice", "amy"], b=[], c=["carol"])) as (net, lines):
        carol = net.caller("carol")
        net.stop("c")
        stage(net.admin("revoke", "amy").returncode == 1, "only that node lacks the change")
        lines.set("c", bytes_per_s=HALF_A_MEGABIT)
        net.start("c")
        for _ in range(6):
            lines.set("c", bytes_per_s=HALF_A_MEGABIT)
            if within(8, lambda: carol.call("alice", "enc_keys").status == 200):
                return
            outcome = carol.call("alice", "enc_keys").outcome
            lines.set("c", bytes_per_s=HALF_A_MEGABIT, is_cut=not control)
            time.sleep(0.4)
        yield f"each line could have carried the edition three times, and the node still answers {outcome}"
