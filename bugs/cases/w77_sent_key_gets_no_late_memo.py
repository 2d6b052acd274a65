"""For `enc_keys`, "a retry gets the same keys, not new ones, until 3 s after they are finished, also after a lost disk".

That is docs/api.md. Alice calls under two tokens while her standby is in step. Bob is sent the first call's key and half of the
second's, and none is finished. The standby is removed, and her node later loses its disk. In the control it is removed first.
"""

import time

from bugs.rig import Faults, bug, deploy, sites, stage

CALLS = {"one": 1, "four": 4}


@bug("W77", "open", "got other keys", "got 400", seconds=20)
def the_slave_has_been_sent_a_key(control: bool) -> Faults:
    with deploy(sites(60, standbys=["west"])) as net:
        if control:
            net.must("remove-standby", "west")
        alice, bob, first = net.caller("alice", at="west"), net.client("bob"), {}
        for token, number in CALLS.items():
            alice.token = bob.token = token
            first[token] = alice.issue("bob", number=number)
            stage(bob.collect("alice", first[token][:2]) == "ok", "Bob is sent keys")
        time.sleep(2)
        if not control:
            net.must("remove-standby", "west")
        for token, number in CALLS.items():
            alice.token = token
            stage(alice.issue("bob", number=number) == first[token], "a retry gets the same keys from a whole disk")
        time.sleep(3)
        net.kill("west")
        net["west"].wipe()
        net.start("west")
        for token, number in CALLS.items():
            alice.token = bob.token = token
            retry = alice.insist("bob", "enc_keys", {"number": number})
            stage(bob.collect("alice", first[token][:2]) == "ok", "the first keys are not finished")
            if retry.keys != first[token]:
                yield f"the retry for {number} got {'other keys' if retry.keys else retry.outcome}"
