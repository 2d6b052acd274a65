"""A journal that has had a commit is never empty, so a node must not start in silence on one that was cut to no bytes."""

import os
import time

from bugs.rig import Faults, bug, ring, up


@bug("L14", "open", "no alarm", seconds=15)
def after_a_crash() -> Faults:
    with up(ring(a=["alice", "amy"], b=[], c=[])) as net:
        time.sleep(4)
        # The key is lost only if the crash comes before it is folded into the database.
        for attempt in range(1, 6):
            keys = net.caller("alice").issue("amy", size=512 + 8 * attempt)
            net.kill("a")
            for journal in net["a"].data.glob("journal-?"):
                if any(journal.read_bytes()):
                    os.truncate(journal, 0)
            net.start("a")
            if not net["a"].comes_up():
                return
            outcome = net.caller("amy").collect("alice", keys)
            time.sleep(1)
            if outcome == "400" and "rolled-back" not in net["a"].alarms():
                yield "the node started with no alarm, and an acknowledged key gets 400"
                return
            time.sleep(2)
