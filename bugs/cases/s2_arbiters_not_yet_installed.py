"""A site keeps its old list of voters until the new one answers (docs/takeover.md).

Three arbiters are added, except in the control, and their bundles are not yet installed. The sites must still keep
serving through the loss of their active machines.
"""

import time

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("S2", "open", "for over 10 s", seconds=50)
def sites_cannot_take_over(control: bool) -> Faults:
    with deploy(sites(west=["alice", "carol"], standbys=["west", "north", "south", "east"])) as net:
        alice = net.caller("alice", "west")
        for site in "west", "east":
            net.must("hand-over", site, "--to", f"{site}.standby")
        for slave in "bob", "carol":
            alice.issue(slave)
        for number in range(0 if control else 3):
            added = net.admin("add-node", f"arbiter{number}", "--host", net.new_host())
            stage(added.returncode in (0, 1), added.stderr)
        time.sleep(8)
        net.kill("west.standby", "east.standby")
        time.sleep(1)
        for slave in "bob", "carol":
            if (reply := alice.insist(slave, "enc_keys", seconds=10)).status != 200:
                yield f"a key for {slave} gets {reply.outcome} for over 10 s"
