"""A machine refuses excess `enc_keys` as `overloaded`, but never `dec_keys` (docs/api.md)."""

import select
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, diamond, ids, now, up
from bugs.rig.client import key_path

HALF_A_SYNC_S, PAUSE_S, TRIES = 0.01, 1.1, 30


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


@bug("P3", "open", "overloaded", seconds=15)
def stopped_in_a_commit(control: bool) -> Faults:
    """Bob's machine loses its core in the middle of a commit that needs 20 ms of it, and then takes its disk for hung."""
    with up(diamond(), shim=True) as net:
        alice, bob, east = net.client("alice"), net.client("bob", timeout=60), net["east"]
        for _ in range(TRIES):
            first, second = alice.issue("bob", number=2)
            bob.collect("alice", [first])
            east.delay_syncs(-1)
            bob.send("POST", key_path("alice", "dec_keys"), ids([second]))
            time.sleep(HALF_A_SYNC_S)
            east.signal(signal.SIGSTOP)
            # A call that was answered before the pause says nothing.
            is_waiting = not select.select([bob.connect()], [], [], 0 if control else PAUSE_S)[0]
            east.signal(signal.SIGCONT)
            time.sleep(HALF_A_SYNC_S)
            east.delay_syncs(0)
            print(outcome := bob.read().outcome, is_waiting)
            if is_waiting and outcome == "overloaded":
                yield "dec_keys got overloaded"
                return
