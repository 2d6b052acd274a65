"""A node with an old disk raises `rolled-back`, and delivers nothing until the ledgers are compared (docs/protocol.md).

A node is added, and then linked with `add-link`, as one with real devices must be. Its application collects three keys,
and 10 s later it starts from an earlier copy of its disk, while the master's node is down. The control names the links
to `add-node`.
"""

import time

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("W12", "open", "delivered again", "no `rolled-back`", "`audit verify`", seconds=35)
def an_old_disk_goes_unnoticed(control: bool) -> Faults:
    with deploy(sites()) as net:
        net.must("add-node", "new", "--host", net.new_host(), *["--link", "north=40", "--link", "south=40"] * control)
        net.install("new")
        net.wait_for_clean_status()
        for peer in [] if control else ["north", "south"]:
            net.must("add-link", "new", peer, "--kbps", 40)
        net.must("replace-witnesses")
        net.must("enrol", "dave", "--node", "new")
        net.wait_for_clean_status()

        keys, dave = net.caller("alice").issue("dave", number=3), net.caller("dave")
        net.stop("new")
        old_disk = net["new"].snapshot()
        net.start("new")
        time.sleep(2)
        stage(all(dave.collect("alice", [key]) == "ok" for key in keys), "dave did not get his keys")
        time.sleep(10)
        stage(all(dave.collect("alice", [key]) == "400" for key in keys), "the keys were not finished")
        net.stop("new", "west")
        net["new"].restore(old_disk)
        net.start("new")
        time.sleep(3)
        if again := sum(dave.collect("alice", [key], seconds=0) == "ok" for key in keys):
            yield f"{again} finished keys were delivered again"
        net.start("west")
        time.sleep(3)
        if "rolled-back" not in net.status().stdout:
            yield "no `rolled-back` alarm was raised"
        if net.run("audit verify").returncode == 0:
            yield "`audit verify` calls the trail unbroken"
