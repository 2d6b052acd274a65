"""A key within a site keeps its own lifetime through an old disk.

In the control no other pair has a key from before the lifetime was lowered.
"""

import time

from bugs.rig import Faults, bug, deploy, diamond, now, stage, within

LIFETIME = 10


@bug("K4120", "open", "is still served", seconds=45)
def after_an_old_disk(control: bool) -> Faults:
    with deploy(diamond(200, west=("alice", "carol"))) as net:
        alice = net.caller("alice")
        if not control:
            alice.issue("bob")
        net.set_limits(*net.nodes, key_lifetime_s=LIFETIME)
        began, keys = now(), alice.issue("carol")
        snapshot = net["west"].snapshot()
        # A later run shows the witnesses that the copy is old.
        net.kill("west")
        net.start("west")
        net.settle()
        alice.issue("bob")
        net.kill("west")
        net["west"].restore(snapshot)
        net.start("west")
        net.settle()
        stage(
            within(10, lambda: "rolled-back" in str(net["west"].alarms())),
            "the disk was not seen to be old",
        )
        time.sleep(2.5 * LIFETIME)
        if net.caller("carol").collect("alice", keys) == "ok":
            yield f"a key with a lifetime of {LIFETIME} s is still served after {now() - began:.0f} s"
