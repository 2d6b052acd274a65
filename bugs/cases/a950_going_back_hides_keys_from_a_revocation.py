"""A revocation voids at the peer every key that this release exported (docs/gateways.md).

The gateway goes back to release 0.3.0 and is upgraded again (docs/runbooks.md). In the control it only restarts.
"""

import sqlite3
import time
from contextlib import closing

from bugs.rig import Faults, Net, bug
from bugs.rig.gateways import joined


def restart(net: Net, name: str, goes_back: bool) -> None:
    """CI has no release 0.3.0, so this makes the one change that a run of it makes to an idle book."""
    net.stop(name)
    if goes_back:
        with closing(sqlite3.connect(net[name].data / "crossings.db")) as book, book:
            book.execute("UPDATE clock SET run = run + 1")
    net.start(name)
    net.settle()


@bug("A950", "fixed", seconds=30)
def and_upgrading_again(control: bool) -> Faults:
    with joined() as (ours, theirs):
        keys = ours.caller("alice").issue("zoe")
        time.sleep(1)
        for name in "west", "east":
            restart(ours, name, goes_back=not control)
        ours.must("revoke", "alice")
        time.sleep(8)
        ours.wait_for_clean_status()
        if theirs.caller("zoe").collect("alice", keys) == "ok":
            yield "the status is clean, and zoe collected a key of the revoked alice"
