"""A machine refuses excess `enc_keys` as `overloaded`, but never `dec_keys` (docs/api.md)."""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, diamond, now, up


@bug("P3", "by-timing", "overloaded", seconds=30, cores=2)
def starved_of_cpu() -> Faults:
    """Both machines of Bob's site run for 1 ms, are stopped for 120, and so on. His calls may only be late."""
    with up(diamond(standbys=["east"])) as net:
        time.sleep(2)
        alice, machines = net.client("alice"), net.machines_of("east")
        keys = [alice.issue("bob") for _ in range(320)]
        bobs = [net.client("bob", machines[number % 2], timeout=10) for number in range(8)]
        for bob in bobs:
            bob.connect()

        def collect(number: int) -> Counter[str]:
            return Counter(bobs[number].collect("alice", key, seconds=0) for key in keys[number::8])

        with ThreadPoolExecutor(8) as pool:
            calls, until = [pool.submit(collect, number) for number in range(8)], now() + 20
            while now() < until and not all(call.done() for call in calls):
                for name in machines:
                    net[name].signal(signal.SIGCONT)
                    time.sleep(0.001)
                    net[name].signal(signal.SIGSTOP)
                    time.sleep(0.12)
            net.signal(signal.SIGCONT, *machines)
        seen = sum((call.result() for call in calls), Counter[str]())
        if seen["overloaded"]:
            yield f"dec_keys got {dict(seen)}"
