"""`status` names the fewest machines whose loss would stop a site (docs/standbys.md).

Four nodes with standbys share three hosts, or four in the control. The host of east's standby loses power. If `status`
called the sites safe, east must go on serving.
"""

import time
from collections import Counter
from dataclasses import replace

from bugs.rig import Faults, bug, deploy, links, paced, paths, small


@bug("S18", "open", "one host was lost", seconds=28)
def voters_share_a_host(control: bool) -> Faults:
    shape = replace(small(), links=links("west-north", 30) + links("north-east", 25) + paths(20, "south"))
    with deploy(shape, "--standbys", hosts=4 if control else 3) as net:
        net.must("hand-over", "east", "--to", "east")
        net.wait_for_clean_status()
        net.caller("alice").issue("bob", number=3)
        status = net.status()
        claim = next(line for line in status.stdout.splitlines() if "to stop one" in line)
        net.kill(*(name for name in net.nodes if net[name].address()[0] == net["east.standby"].address()[0]))
        time.sleep(3)
        seen = Counter(net.caller("bob").call("alice", "enc_keys").outcome for _ in paced(2, 15))
        if status.returncode == 0 and "1 machine" not in claim and seen["ok"] < 25:
            yield f"one host was lost, and bob got {dict(seen)}, after: {claim}"
