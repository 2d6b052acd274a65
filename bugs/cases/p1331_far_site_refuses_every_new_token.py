"""Calls are served whenever supply exceeds demand (the brief). Only a far pair's first call is told to come back."""

import time

from bugs.rig import Faults, bug, bundle, sites, stage
from bugs.rig.lines import Lines

CALLS = 8


@bug("P1331", "open", "refused as overloaded", seconds=20)
def with_every_line_at_100_ms(control: bool) -> Faults:
    """Each call has a new token. In the control it has none."""
    with bundle(sites(200)) as net:
        for line in Lines(net).lines.values():
            line.round_trip_s = 0.1
        net.install_all()
        alice, outcomes = net.client("alice"), []
        alice.issue("bob")
        time.sleep(3)
        for number in range(CALLS):
            alice.token = None if control else f"call-{number}"
            outcomes.append(alice.call("bob", "enc_keys").outcome)
            stage(alice.insist("bob", "enc_keys").status == 200, "a retry is served")
            time.sleep(0.5)
        print(outcomes)
        if (refused := outcomes.count("overloaded")) > CALLS / 2:
            yield f"{refused} of {CALLS} first tries were refused as overloaded"
