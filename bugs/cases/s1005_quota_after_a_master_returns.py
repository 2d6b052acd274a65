"""A pair's quota is counted from the last key that its slave collected, wherever that was issued."""

import time

from bugs.rig import Faults, bug, deploy, sites, stage

QUOTA = 32


@bug("S1005", "fixed", seconds=25)
def after_a_move_and_back(control: bool) -> Faults:
    """In the control she stays, and Bob collects only her last key."""
    with deploy(sites(200)) as net:
        net.set_limits("west", "south", quota_keys=QUOTA)
        alice, bob = net.caller("alice"), net.caller("bob")
        keys = alice.issue("bob", number=QUOTA)
        if not control:
            net.must("move", "alice", "--node", "south")
            keys = alice.issue("bob")
        stage(bob.collect("alice", keys[-1:]) == "ok", "Bob has her last key")
        time.sleep(2)
        if not control:
            net.must("move", "alice", "--node", "west")
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"the pair is refused as {outcome}"
