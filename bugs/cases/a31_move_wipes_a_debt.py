"""A moved master keeps her terms, and is held to her cap.

Alice may have 256 bits a second, and takes 128 s of that at once. She is then moved, except in the control.
"""

from bugs.rig import Faults, bug, sites, stage, up


@bug("A31", "fixed", seconds=12)
def after_a_move(control: bool) -> Faults:
    with up(sites(200)) as net:
        alice = net.caller("alice")
        net.must("cap", "alice", 256)
        # A refusal counts against the cap too.
        first = alice.call("bob", "enc_keys", {"number": 128}).outcome
        stage(alice.call("bob", "enc_keys").outcome == "rate_limit", f"she is in no debt after {first}")
        if not control:
            net.must("move", "alice", "--node", "north")
        if alice.insist("bob", "enc_keys", {"number": 16}, seconds=4).keys:
            yield "alice got a second batch while two minutes in debt"
