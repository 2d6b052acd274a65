"""A retry for a batch that is half collected must get no other keys, even after an old disk and a restart."""

import time

from bugs.rig import Faults, Shape, bug, links, stage, up, wait_for

SHAPE = Shape(
    {"west": ["alice"], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east", 100),
)
BATCH = {"number": 4}


@bug("W907", "fixed", seconds=30)
def after_a_further_restart(control: bool) -> Faults:
    """In the control, west keeps its own disk."""
    with up(SHAPE) as net:
        alice, bob, west = net.caller("alice"), net.client("bob"), net["west"]

        def retry() -> str:
            return alice.insist("bob", "enc_keys", BATCH).outcome

        alice.token = "the call"
        keys = alice.issue("bob", **BATCH)
        time.sleep(1)
        old = west.snapshot()
        stage(bob.collect("alice", keys[:2]) == "ok", "Bob collects half of the batch")
        bob.call("alice", "status")
        wait_for("those keys to be forgotten", lambda: retry() == "400")
        time.sleep(5)

        # South starts later, so west has dealt with its recorder's deeds before the two compare their keys.
        net.kill("west", "south")
        if not control:
            west.restore(old)
        net.start("west")
        time.sleep(3)
        net.start("south")
        net.settle()
        stage(retry() == "400", "the token holds on the old disk")
        time.sleep(7)
        net.kill("west")
        net.start("west")
        net.settle()
        if retry() == "ok":
            yield "the retry got a second set of keys"
