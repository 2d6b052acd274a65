"""A relay that becomes a hub's recorder stays within the gigabyte that docs/production.md gives it."""

import time

from bugs.rig import Faults, bug, deploy, small, wait_for
from bugs.rig.backlogs import SLAVES, leave_backlog

KEYS, MOST_KEYS, MOST_MEGABYTES = 76_800, 5_242_880, 1024
"""The second is what one stock may hold."""


@bug("S3001", "by-timing", "would take", seconds=30)
def as_its_recorder(control: bool) -> Faults:
    """It scales up what a small backlog costs. In the control the recorder stays the same."""
    with deploy(small(2000, east=SLAVES)) as net:
        net.set_limits(*net.nodes, reserve_s=2)
        relays = [net["north"], net["south"]]
        leave_backlog(net, "alice", KEYS)
        time.sleep(3)
        before = [relay.megabytes() for relay in relays]
        if not control:
            net.stop("east")
            net.start("east")
        wait_for("service", lambda: net.caller("alice").call(SLAVES[0], "enc_keys").status == 200)
        time.sleep(8)
        print(before, after := [relay.megabytes() for relay in relays])
        grown = max(now - then for now, then in zip(after, before))
        if grown * MOST_KEYS / KEYS > MOST_MEGABYTES:
            yield f"a relay grew by {grown} MB, so a full stock would take {grown * MOST_KEYS // KEYS} MB"
