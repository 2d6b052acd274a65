"""A drained node that keeps no pad can retire.

West restarts, and two of its applications then rekey five times a second. East, west's recorder, is drained and
retired. In the control west does not restart.
"""

import time

from bugs.rig import Background, Faults, bug, deploy, diamond, rekey, stage


@bug("S100", "fixed", seconds=45)
def after_its_node_has_restarted(control: bool) -> Faults:
    with deploy(diamond(200, west=("alice", "anna"), east=())) as net:
        key = net.caller("alice").issue("anna")
        stage(net.caller("anna").collect("alice", key) == "ok", "the earlier run's key is collected")
        time.sleep(6)
        if not control:
            net.stop("west")
            net.start("west")
            net.settle()
        net.must("drain", "east")
        time.sleep(2)
        alice, anna = net.client("alice"), net.client("anna")
        with Background(5, lambda: rekey(alice, anna)):
            time.sleep(10)
            if (done := net.admin("retire-node", "east")).returncode:
                yield done.stderr.strip()
