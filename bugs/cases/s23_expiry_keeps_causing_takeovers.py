"""Keys expire after their lifetime, and service is whole again within 30 s of the last fault.

At a site with a standby, 100 pairs leave 3,584 keys each uncollected, and a lifetime of 15 s stands in for the hour. The
active machine is killed and started again. A minute later the keys must be gone, with no further takeover. In the
control the keys expire a few at a time, before the kill.
"""

import time
from contextlib import closing

from bugs.rig import Background, Faults, bug, diamond, rekey, up

PAIRS = 100


@bug("S23", "by-timing", "more takeovers", seconds=85, cores=4)
def keys_that_expire_together(control: bool) -> Faults:
    apps = ["alice", *(f"{part}{n}" for part in "ms" for n in range(PAIRS))]
    with up(diamond(100, apps, standbys=["west"])) as net:
        west = [net[name] for name in net.machines_of("west")]
        if control:
            net.set_limits("west", key_lifetime_s=15)
        for number in range(PAIRS):
            with closing(net.client(f"m{number}")) as master:
                for _ in range(28):
                    master.issue(f"s{number}", number=128)
            time.sleep(0.3 * control)
        net.set_limits("west", key_lifetime_s=15)
        time.sleep(18 if control else 2)
        net.settle()
        active = max(net.machines_of("west"), key=lambda name: net[name].is_active())
        net.kill(active)
        time.sleep(2)
        net.start(active)
        net.settle()
        before, alice, bob = sum(it.total("takeovers") for it in west), net.client("alice"), net.client("bob")
        with Background(20, lambda: rekey(alice, bob)):
            time.sleep(60)
        takeovers, left = (
            sum(it.total("takeovers") for it in west) - before,
            sum(it.total("uncollected") for it in west),
        )
        if takeovers or left > 1000:
            yield f"after four lifetimes, {left:.0f} keys are left, and there were {takeovers:.0f} more takeovers"
