"""A site is down only while none of its machines answers calls (docs/history.md)."""

import json
import time

from bugs.rig import Faults, bug, sites, up

DAY_S = 86_400


@bug("W900", "fixed", seconds=20, programs=["cc"])
def for_three_seconds(control: bool) -> Faults:
    with up(sites(), shim=True) as net:
        for ahead_s in 0 if control else -10 * DAY_S, 0:
            net["west"].set_clock(ahead_s)
            time.sleep(3)
        down_s = max(site["down_s"] or 0 for site in json.loads(net.run("report", "--json").stdout)["sites"])
        if down_s > DAY_S:
            yield f"a site that has just been made was down for {down_s:.0f} s"
