"""After a short stall, a busy site is soon covered again."""

import signal
import time

from bugs.rig import Faults, bug, deploy, now, sites, wait_for
from bugs.rig.backlogs import SLAVES, leave_backlog


@bug("S3003", "by-timing", "had no cover", seconds=30)
def of_its_standby(control: bool) -> Faults:
    """The standby misses no entry. In the control the last minute has few."""
    with deploy(sites(5000, east=SLAVES, standbys=["west"])) as net:
        net.set_limits("west", "north", "south", "east", reserve_s=2)
        leave_backlog(net, "alice", 1280 if control else 76_800)
        net.settle()
        active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
        net.signal(signal.SIGSTOP, standby)
        wait_for("the stall to be noticed", lambda: not net[active].total("covered"))
        net.signal(signal.SIGCONT, standby)
        resumed = now()
        time.sleep(1)
        net.settle()
        if (took := now() - resumed) > 4:
            yield f"west had no cover for {took:.1f} s after the stall"
