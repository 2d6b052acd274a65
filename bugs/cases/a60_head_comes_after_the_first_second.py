"""If a neighbour shows a later head, a node that was down answers `catching_up` until it is in force (docs/operations.md).

A node and both its neighbours miss `revoke`, and start together. Their lines to the rest have a round trip of 0.4 s, so the
neighbours hear the head just after their first second. In the control those lines are as slow, but short.
"""

from bugs.rig import Faults, bug, ring, stage
from bugs.rig.lines import HALF_A_MEGABIT, served_after_start, with_large_editions


@bug("A60", "fixed", seconds=25)
def two_steps_from_the_holder(control: bool) -> Faults:
    with with_large_editions(ring(a=["alice"], b=["bob"], c=[], d=[], e=[])) as (net, lines):
        alice = net.caller("alice")
        alice.issue("bob")
        net.stop(*"eab")
        stage(net.admin("revoke", "alice").returncode == 1, "only those nodes lack the change")
        lines.set(*"eab", bytes_per_s=HALF_A_MEGABIT, round_trip_s=0 if control else 0.4)
        yield from served_after_start(net, alice, "bob", *"eab")
