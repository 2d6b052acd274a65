"""In `report`, the keys that refused calls took are `unseen` (docs/history.md).

The peer's gateway is stopped, except in the control.
"""

import json
import time

from bugs.rig import Faults, Net, bug, paced
from bugs.rig.gateways import joined


def counted(net: Net) -> int:
    time.sleep(2)
    return sum(pair["keys"] - pair["unseen"] for pair in json.loads(net.run("report", "--json").stdout)["pairs"])


@bug("W1210", "fixed", seconds=25)
def while_the_peer_is_down(control: bool) -> Faults:
    with joined() as (ours, theirs):
        alice, before = ours.client("alice"), counted(ours)
        if not control:
            theirs.stop("east")
        got = sum(len(alice.call("zoe", "enc_keys").keys) for _ in paced(5, 5))
        if (added := counted(ours) - before) > got + 5:
            yield f"alice got {got} keys, and the report counts {added}"
