"""Only a far pair's first call gets `warming_up`, and none does if its master names its `peers` (docs/api.md#errors)."""

import time
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, Shape, bug, bundle, links, now, rekey, stage
from bugs.rig.lines import Lines

MASTERS = [f"site{number}" for number in range(6)]


@bug("P1224", "by-timing", "refused as warming_up", seconds=630)
def for_a_rekey_every_ten_minutes(control: bool) -> Faults:
    """Each site's pair rekeys after ten minutes, and a little more than the last. In the control, 10 s sooner."""
    apps = {name: [{"name": f"at-{name}", "peers": ["bob"]}] for name in MASTERS}
    ways = links(" ".join(f"{name}-north {name}-south" for name in [*MASTERS, "east"]), 30)
    with bundle(Shape({**apps, "east": ["bob"]}, ways)) as net, ThreadPoolExecutor(len(MASTERS)) as pool:
        Lines(net).set("east", round_trip_s=0.1)
        net.install_all()
        time.sleep(10)

        def second_rekey(number: int) -> str:
            master, bob = net.client(f"at-{MASTERS[number]}"), net.client("bob")
            due = now() + (590 if control else 600) + 0.25 * number
            stage(rekey(master, bob) == "ok", "a key is ready for the first call")
            time.sleep(due - now())
            return rekey(master, bob)

        print(outcomes := list(pool.map(second_rekey, range(len(MASTERS)))))
        if refused := outcomes.count("warming_up"):
            yield f"{refused} of {len(outcomes)} second rekeys were refused as warming_up"
