"""For `enc_keys`, "a retry gets the same keys" (docs/api.md), and `overloaded` means that a node cannot keep up.

Alice calls under a token while her standby is in step, and Bob moves. His former home and her standby then lose power together.
No disk is lost, and he can still collect the key. In the control the former home goes 6 s earlier.
"""

import signal
import time

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("S72", "open", "is refused", seconds=30)
def the_former_home_goes_with_the_standby(control: bool) -> Faults:
    with deploy(sites(60, standbys=["west"])) as net:
        alice = net.caller("alice", at="west")
        alice.token = "one"
        first = alice.issue("bob")
        net.must("move", "bob", "--node", "north")
        net.signal(signal.SIGSTOP, "east")
        time.sleep(6 if control else 0)
        net.signal(signal.SIGSTOP, "west.standby")
        time.sleep(2)
        retry = alice.insist("bob", "enc_keys", seconds=15)
        alice.token = "two"
        alice.issue("bob")
        stage(net.caller("bob").collect("alice", first) == "ok", "Bob can collect the first key")
        if retry.keys != first:
            yield f"the retry is refused as {retry.outcome} for 15 s"
