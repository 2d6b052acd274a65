"""Only a far pair's first call gets `warming_up` (docs/api.md#errors)."""

import time

from bugs.rig import Faults, bug, bundle, diamond, rekey, stage
from bugs.rig.lines import Lines


@bug("P1222", "open", "refused as warming_up", seconds=35)
def after_a_relay_has_restarted(control: bool) -> Faults:
    """The ledger refuses single-path keys, and takes its ready ones while a relay is down. In the control none is."""
    with bundle(diamond(west=[{"name": "ledger", "refuse_single_path": True}])) as net:
        Lines(net).set("east", round_trip_s=0.1)
        net.install_all()
        ledger, bob = net.client("ledger"), net.client("bob")
        time.sleep(4)
        ledger.call("bob", "enc_keys", {"number": 8})
        time.sleep(3)
        stage(rekey(ledger, bob, number=8) == "ok", "the stock has warmed up")
        time.sleep(3)
        if not control:
            net.stop("south")
        time.sleep(2)
        stage(rekey(ledger, bob, number=8) == "ok", "the ready keys are served")
        time.sleep(2)
        if not control:
            net.start("south")
        time.sleep(10)
        if (outcome := rekey(ledger, bob, number=8)) != "ok":
            yield f"10 s after both paths were back, the ledger was refused as {outcome}"
