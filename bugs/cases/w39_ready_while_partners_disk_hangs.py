"""`/readyz` gives 503 when a sync has taken over a second, and the machine cannot issue keys (docs/api.md).

Two of west's three voters are down, and its standby's disk hangs. The control leaves the disk alone.
"""

import time
from dataclasses import replace

from bugs.rig import Faults, bug, diamond, links, paced, paths, stage, up


@bug("W39", "open", "/readyz gives 200", seconds=20, programs=["cc"])
def the_standbys_disk_hangs(control: bool) -> Faults:
    shape = replace(diamond(standbys=["west"]), links=links("west-east", 200) + paths(200, "north", "south"))
    with up(shape, shim=True) as net:
        time.sleep(3)
        net.kill("north", "south")
        time.sleep(2)
        stage(net["west"].is_active(), "the first machine is active")
        if not control:
            net["west.standby"].delay_syncs(-1)
        alice = net.client("alice", "west")
        seen = [(at, alice.call("bob", "enc_keys").outcome, net["west"].is_ready()) for at in paced(4, 8)]
        wrong = [at for at, outcome, is_ready in seen if at > 2 and is_ready and outcome != "ok"]
        if len(wrong) > 4:
            yield f"/readyz gives 200 for {wrong[-1]} s, while enc_keys is refused"
