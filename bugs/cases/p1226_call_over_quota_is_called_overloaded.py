"""A call that would take its pair over `quota_keys` gets `quota`, at once (docs/api.md#errors)."""

import time
from contextlib import ExitStack
from functools import partial

from bugs.rig import Background, Faults, bug, bundle, diamond, paced, rekey, stage
from bugs.rig.lines import Lines


@bug("P1226", "by-timing", "refused as overloaded", seconds=15)
def beside_other_calls_of_its_pair(control: bool) -> Faults:
    """A pair within a site asks for a batch that can never fit. In the control, it has no streams of single keys."""
    with bundle(diamond(400, west=["alice", "walter"])) as net, ExitStack() as streams:
        Lines(net).set("west", round_trip_s=0.02)
        net.install_all()
        net.set_limits("west", quota_keys=100)
        time.sleep(4)
        for hertz in [] if control else range(9, 19):
            streams.enter_context(Background(hertz, partial(rekey, net.client("alice"), net.client("walter"))))
        time.sleep(2)
        alice = net.client("alice")
        outcomes = [alice.call("walter", "enc_keys", {"number": 128}).outcome for _ in paced(4, 5)]
        stage("ok" not in outcomes, "the batch is over the quota")
        if (wrong := outcomes.count("overloaded")) > 2:
            yield f"{wrong} of {len(outcomes)} batches over the quota were refused as overloaded"
