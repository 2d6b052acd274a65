"""Requests are served whenever supply exceeds demand (the brief)."""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, bundle, diamond, paced, rekey
from bugs.rig.lines import Lines

PAIRS = 8


@bug("P1223", "by-timing", "refused as overloaded", seconds=30)
def with_a_far_recorder(control: bool) -> Faults:
    """Each pair takes a batch on every second's tick, and their node is paused once. In the control it is not."""
    names = [f"stream{number}" for number in range(PAIRS)]
    with bundle(diamond(1000, west=names)) as net, ThreadPoolExecutor(PAIRS) as pool:
        Lines(net).set("west", round_trip_s=0.04)
        net.install_all()
        pairs = [(net.client(name), net.client("bob")) for name in names]
        time.sleep(6)
        later: Counter[str] = Counter()
        for second in paced(1, 17):
            calls = pool.map(lambda pair: rekey(*pair, number=128), pairs)
            if second == 7 and not control:
                time.sleep(0.025)
                net.signal(signal.SIGSTOP, "west")
                time.sleep(0.25)
                net.signal(signal.SIGCONT, "west")
            print(second, outcomes := Counter(calls))
            if second > 8:
                later += outcomes
        if (refused := later["overloaded"]) > PAIRS:
            yield f"from 2 s after the pause, {refused} of {later.total()} batches were refused as overloaded"
