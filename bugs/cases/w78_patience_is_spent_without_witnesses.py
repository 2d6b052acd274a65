"""After a lost disk, a retry waits for a silent former home "for up to 1 s from when new keys could be had" (docs/keepers.md).

Alice calls under a token, and Bob moves. Power fails everywhere. Her node, with an empty disk, and his new one come back first, and
can issue nothing for want of witnesses. She retries all along. Then his former home starts, and the last node after it. In the control
she waits until they have been started.
"""

import time

from bugs.rig import Faults, bug, deploy, sites, stage, wait_for


@bug("W78", "by-timing", "other keys", seconds=20)
def her_node_and_his_start_first(control: bool) -> Faults:
    with deploy(sites(60)) as net:
        alice = net.caller("alice")
        alice.token = "one"
        first = alice.issue("bob")
        net.must("move", "bob", "--node", "north")
        net.kill(*net.nodes)
        net["west"].wipe()
        net.start("west", "north")
        if control:
            time.sleep(3.5)
        else:
            stage(alice.insist("bob", "enc_keys", seconds=3.5).status == 503, "her retries are refused")
        stage(net.caller("alice").call("bob", "enc_keys").status == 503, "no new key can be had, with no token either")
        net.start("east")
        wait_for("his former home", lambda: net["east"].monitor("/healthz")[0] == 200)
        net.start("south")
        second = alice.issue("bob")
        stage(net.caller("bob").collect("alice", first) == "ok", "the first keys still wait")
        if second != first:
            yield "the retry got other keys"
