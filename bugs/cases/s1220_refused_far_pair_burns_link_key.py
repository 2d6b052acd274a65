"""One failure must not drain the links that are left (the brief), and a refused call should cost them no key."""

import time

from bugs.rig import (
    Background,
    Faults,
    Shape,
    bug,
    bundle,
    paths,
    rekey,
    stage,
    tally,
    wait_for,
)
from bugs.rig.lines import Lines

SENT = 'link_sent_bytes_total{peer="north"}'
WATCHED_S = 25


@bug("S1220", "open", "burnt", "refused as shortage", seconds=45)
def while_one_path_is_left(control: bool) -> Faults:
    """The ledger refuses single-path keys, and its slave is 20 ms away. In the control he is near."""
    ledger = {"name": "ledger", "priority": "critical", "refuse_single_path": True}
    shape = Shape({"west": ["alice", ledger], "east": ["bob"], "north": ["nora"]}, paths(4, "north", "south"))
    with bundle(shape) as net:
        Lines(net).set("east", round_trip_s=0 if control else 0.02)
        net.install_all()
        master, bob, alice, nora = map(net.client, ("ledger", "bob", "alice", "nora"))
        time.sleep(8)
        with Background(5, lambda: rekey(master, bob)) as picky, Background(1, lambda: rekey(alice, nora)) as other:
            time.sleep(3)
            stage(picky.calls[-1].outcome == "ok", "the ledger is served over two paths")
            net.kill("south")
            wait_for("the ledger to be refused", lambda: picky.calls[-1].outcome == "shortage")
            began, before = picky.calls[-1].began, net["west"].total(SENT)
            time.sleep(WATCHED_S)
            burnt = net["west"].total(SENT) - before
        calls, others = tally(picky.since(began)), tally(other.since(began))
        print(calls, others, burnt)
        # Serving every call would have cost about half of this.
        if burnt > 2 * 32 * (sum(calls.values()) + sum(others.values())):
            yield f"the last link burnt {burnt:.0f} bytes for {others.get('ok', 0)} keys"
        if refused := others.get("shortage"):
            yield f"{refused} calls of a pair that needs a fifteenth of that link were refused as shortage"
