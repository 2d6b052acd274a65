"""A backlog of keys expires after a takeover, and causes no other.

At a site with a standby, 100 pairs leave 3,584 keys each uncollected. The active machine is killed and started again,
which before `finalise` gives them all one age. A further takeover would renew them all.
"""

import json
import os
import time

from bugs.rig import Faults, bug, bundle, diamond, now, stage, wait_for, within

PAIRS, CALLS, LIFETIME_S = 100, 28, 40


@bug("S23", "fixed", seconds=60, cores=4)
def one_age_for_all() -> Faults:
    masters, slaves = [f"m{n}" for n in range(PAIRS)], [f"s{n}" for n in range(PAIRS)]
    with bundle(diamond(100, [*masters, *slaves], standbys=["west"])) as net:
        network = json.loads((net.dir / "map.json").read_text())
        (net.dir / "map.json").write_text(json.dumps(network | {"formats": {"protocol": 6, "store": 7}}))
        net.must("--offline", "sync")
        net.install_all()
        net.wait_for_clean_status()
        west = net.machines_of("west")

        def total(metric: str) -> float:
            return sum(net[name].total(metric) for name in west)

        net.set_limits("west", key_lifetime_s=LIFETIME_S)
        last = {}
        for master, slave in zip(map(net.client, masters), slaves):
            for _ in range(CALLS):
                last[master.app, slave] = master.issue(slave, number=128)[-1:]
            master.close()
        standby, active = sorted(west, key=lambda name: net[name].is_active())
        expiry = now() + LIFETIME_S
        net.kill(active)
        wait_for("the takeover", net[standby].is_active)
        net.start(active)
        wait_for("a standby", lambda: net[active].total('role{role="standby"}'))
        takeovers, backlog = total("takeovers"), total("uncollected")
        stage(backlog >= PAIRS * CALLS * 128, f"the backlog is only {backlog:.0f} keys")
        # Any keys that it counts beyond those that were served are taken for stock.
        stock = backlog - PAIRS * CALLS * 128
        stage(stock < backlog / 20, f"{stock:.0f} keys were in stock")
        # A host that takes a core from the active machine alone causes a takeover. So the two wait on one.
        cores, until = sorted(os.sched_getaffinity(0)), now() + LIFETIME_S + 30
        for name in west:
            net[name].keep_to(cores[0])
        time.sleep(max(0, expiry - 2 - now()))
        for name in west:
            net[name].keep_to(*cores)
        stage(total("uncollected") >= backlog - stock, "keys expired while the two shared a core")
        within(until - now(), lambda: total("takeovers") > takeovers or total("uncollected") <= stock)
        time.sleep(1)
        left, more = total("uncollected"), total("takeovers") - takeovers
        if left > stock or more:
            yield f"{left:.0f} keys are left, and there were {more:.0f} more takeovers"
        outcomes = {net.caller(slave).collect(master, keys) for (master, slave), keys in last.items()}
        if outcomes != {"400"}:
            yield f"the pairs' last keys got {outcomes}"
