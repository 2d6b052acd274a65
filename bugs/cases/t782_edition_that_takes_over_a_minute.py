"""A change may take any time to arrive, so long as it keeps moving (journal/decisions/heads-and-pieces.md).

A node that missed one starts on lines that need about 90 s for it.
"""

import time

from bugs.rig import Faults, bug, ring, stage, within
from bugs.rig.lines import with_large_editions

BYTES_PER_S = 18_000
LONGER_THAN_ANY_LIMIT_S = 62


@bug("T782", "fixed", seconds=100)
def a_start_on_very_slow_lines() -> Faults:
    with with_large_editions(ring(a=["alice", "amy"], b=[], c=["carol"])) as (net, lines):
        carol = net.caller("carol")
        net.stop("c")
        stage(net.admin("revoke", "amy").returncode == 1, "only that node lacks the change")
        lines.set("c", bytes_per_s=BYTES_PER_S)
        net.start("c")
        time.sleep(LONGER_THAN_ANY_LIMIT_S)
        stage(carol.call("alice", "enc_keys").status == 503, "the change is still on its way")
        if not within(150, lambda: carol.call("alice", "enc_keys").status == 200):
            yield f"one line could have carried it by now, and the node answers {carol.call('alice', 'enc_keys').outcome}"
