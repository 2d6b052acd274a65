"""A key between two applications of one node survives that node's disk, also after its standby has been removed."""

import time

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("L66", "open", "got 400", seconds=30)
def a_standby_is_removed(control: bool) -> Faults:
    """The key is issued before `remove-standby`, and in the control after it."""
    with deploy(sites(60, west=["alice", "carol"], standbys=["west"])) as net:
        keys = net.caller("alice").issue("carol")
        net.must("remove-standby", "west")
        net.kill("west.standby")
        time.sleep(8)
        if control:
            keys = net.caller("alice", at="west").issue("carol")
        stage(net.status().returncode == 0, "no alarm is raised")
        net.kill("west")
        net["west"].wipe()
        net.start("west")
        if (outcome := net.caller("carol", at="west").collect("alice", keys)) != "ok":
            yield f"the slave got {outcome}"
