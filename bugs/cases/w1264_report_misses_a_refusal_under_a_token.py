"""In `report`, `keys` less `unseen` is what masters got (docs/history.md).

The peer's gateway is stopped, so each call is refused. In the control the calls have no token.
"""

import time

from bugs.cases.w1210_report_counts_keys_that_a_gateway_refused import counted
from bugs.rig import Faults, bug, paced, stage
from bugs.rig.gateways import joined

LIFETIME_S = 10


@bug("W1264", "fixed", seconds=60)
def for_a_foreign_slave(control: bool) -> Faults:
    with joined() as (ours, theirs):
        ours.set_limits(*ours.nodes, key_lifetime_s=LIFETIME_S)
        alice, before = ours.caller("alice"), counted(ours)
        theirs.stop("east")
        for call, _ in enumerate(paced(5, 5)):
            alice.token = None if control else f"call-{call}"
            stage(not alice.call("zoe", "enc_keys").keys, "the call is refused")
        # Until they expire, a retry may still get them.
        time.sleep(3 * LIFETIME_S)
        if (added := counted(ours) - before) > 5:
            yield f"alice got no keys, and the report counts {added}"
