"""A retry under the same `Idempotency-Key` adds nothing to a report (docs/history.md), also across a gateway."""

import json

from bugs.rig import Faults, Net, bug, stage, wait_for, within
from bugs.rig.gateways import joined


def counted(net: Net) -> int:
    return sum(pair["keys"] for pair in json.loads(net.run("report", "--json").stdout)["pairs"])


@bug("W1264", "open", "counts them twice", seconds=30)
def after_a_restart(control: bool) -> Faults:
    """The call has far more keys than the rig takes to set up."""
    with joined() as (ours, _):
        alice = ours.caller("alice")
        alice.token = "once"
        keys = alice.issue("zoe", number=16)
        wait_for("their count", lambda: counted(ours) >= len(keys))
        if not control:
            home = ours.apps()["alice"]["node"]
            ours.stop(home)
            ours.start(home)
            ours.settle()
        stage(alice.issue("zoe", number=16) == keys, "the retry gets the same keys")
        if within(10, lambda: counted(ours) >= 2 * len(keys)):
            yield "one call got keys, and the report counts them twice"
