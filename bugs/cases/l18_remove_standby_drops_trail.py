"""Losing one machine of two loses no audit entry (docs/storage.md).

West's first machine dies. The operator replaces it, waits for a clean `status`, and removes the standby. The command may
wait or be refused, but every key must then still be in the trail.
"""

import time

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("L18", "by-timing", "in no trail", seconds=25, cores=2)
def after_replace() -> Faults:
    with deploy(sites(west=["alice", "carol"], standbys=["west"])) as net:
        alice, carol, issued = net.caller("alice"), net.caller("carol"), set[str]()
        for _ in range(400):
            keys = alice.issue("carol", number=128)
            stage(carol.collect("alice", keys) == "ok", "carol did not get her keys")
            issued |= {key["key_ID"] for key in keys}

        def missing() -> int:
            return len(issued - {entry["id"] for entry in net.trail("--master", "alice") if entry["event"] == "issued"})

        time.sleep(2)
        stage(not missing(), "the trail was not whole at first")
        net.kill("west")
        net.admin("replace", "west")
        net.install("west")
        net.wait_for_clean_status(120)
        net.admin("remove-standby", "west")
        time.sleep(3)
        if gone := missing():
            yield f"{gone} of {len(issued)} keys are in no trail"
