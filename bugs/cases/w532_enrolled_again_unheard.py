"""A 401 is final, so a node that may have missed an enrolment must not give one."""

from bugs.rig import Faults, bug, deploy, diamond, stage


@bug("W532", "by-timing", "the new certificate got 401", seconds=15)
def at_a_node_that_hears_nobody(control: bool) -> Faults:
    with deploy(diamond()) as net:
        net.must("revoke", "alice")
        net.kill("west")
        stage(net.admin("enrol", "alice", "--node", "west").returncode == 1, "the enrolment was not saved")
        if not control:
            net.kill("north", "south", "east")
        net.start("west")
        if net.caller("alice").insist("bob", "enc_keys", seconds=10).status == 401:
            yield "the new certificate got 401"
