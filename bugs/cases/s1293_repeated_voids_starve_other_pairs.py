"""One pair's voids must not stop the others, while a far standby is down (docs/gateways.md)."""

import time

from bugs.rig import Background, Faults, bug, diamond, rekey, tally
from bugs.rig.foreign import foreign
from bugs.rig.gateways import two_networks


@bug("S1293", "fixed", seconds=60)
def while_a_far_standby_is_down(control: bool) -> Faults:
    """The peer takes 25 IDs a second. Anna has had 128 keys, and is revoked. In the control, she is not."""
    our_shape = diamond(200, ["alice", "anna"], [foreign("zoe", "alice"), foreign("yann", "anna")])
    their_shape = diamond(200, ["zoe", "yann"], [foreign("alice", "zoe"), foreign("anna", "yann")], ["west"])
    with two_networks(our_shape, their_shape) as (ours, theirs):
        alice, anna, zoe = ours.client("alice"), ours.client("anna"), theirs.client("zoe")
        for _ in range(16):
            anna.issue("yann", number=8)
        theirs.stop("east")
        with (theirs["east"].folder / "gateway.toml").open("a") as file:
            file.write("max_keys_per_s = 25\n")
        theirs.start("east")
        theirs.settle()
        time.sleep(2)
        theirs.stop("west.standby")
        alice.issue("zoe")
        if not control:
            ours.must("revoke", "anna")
        time.sleep(20)
        with Background(2, lambda: rekey(alice, zoe)) as healthy:
            time.sleep(24)
        print(tally(healthy.calls))
        if (missed := sum(call.outcome != "ok" for call in healthy.calls)) > len(healthy.calls) / 4:
            yield f"a healthy pair missed {missed} of {len(healthy.calls)} rekeys: {tally(healthy.calls)}"
