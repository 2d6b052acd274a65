"""Whether bursts of the largest calls cost a critical pair a rekey. It needs three cores of a quick host.

    taskset -c 0-2 python3 -m journal.measurements.bursts_of_large_calls
"""

import asyncio
import os
import signal
import time
from collections import Counter
from multiprocessing.synchronize import Event

from bugs.rig import (
    Client,
    Faults,
    Net,
    misses,
    rekeys_on_schedule,
    small,
    stage,
    tally,
    up,
)
from bugs.rig.client import key_path, request
from bugs.rig.load import FORK
from bugs.rig.shapes import App
from bugs.rig.stalls import Stalls
from bugs.rig.tools import allow_many_files

CALLS, SLAVES, MASTERS = 600, [f"s{n}" for n in range(10)], [f"batch{n}" for n in range(3)]
LARGEST = {"number": 128, "size": 8192}


def burst(net: Net, master: str, core: int, connected: Event) -> None:
    os.sched_setaffinity(0, [core])
    like = net.client(master)
    connections = [Client(master, like.address, like.tls, timeout=10).connect() for _ in range(CALLS)]
    connected.set()
    time.sleep(1)
    for number, link in enumerate(connections):
        link.sendall(request("POST", key_path(SLAVES[number % 10], "enc_keys"), LARGEST))
    print("the burst:", dict(Counter(link.recv(12)[9:] for link in connections)))


def take_turns(net: Net, core: int) -> None:
    """Leaves west a twentieth of its core, in stops that are too short to make a rekey late by themselves."""
    os.sched_setaffinity(0, [core])
    while True:
        net["west"].signal(signal.SIGSTOP)
        time.sleep(0.019)
        net["west"].signal(signal.SIGCONT)
        time.sleep(0.001)


def beside_a_burst(net: Net, master: str, cores: list[int]) -> str:
    """Returns what the critical pair got, if it missed a rekey."""
    node_core, _, burst_core = cores
    connected = FORK.Event()
    flood = FORK.Process(target=burst, args=(net, master, burst_core, connected), daemon=True)
    host = FORK.Process(target=take_turns, args=(net, node_core), daemon=True)
    flood.start()
    stage(connected.wait(30), "the burst's master did not connect")
    host.start()
    calls = asyncio.run(rekeys_on_schedule(net.client("alice"), net.client("bob"), 20, 3, warm=12))
    host.kill()
    host.join()
    net["west"].signal(signal.SIGCONT)
    print(tally(calls), "the slowest took", max(call.took for call in calls))
    flood.join(30)
    stage(flood.exitcode == 0, "the burst's calls were not answered")
    return f"the critical pair got {tally(calls)}" if misses(calls) else ""


def on_a_busy_host() -> Faults:
    """The pair rekeys 20 times a second, which west has time for. A burst shows nothing if the host took a core during it."""
    allow_many_files()
    node_core, pair_core, burst_core = cores = sorted(os.sched_getaffinity(0))
    west: list[App] = [{"name": "alice", "priority": "critical"}, *SLAVES, *MASTERS]
    with Stalls() as stalls:
        os.sched_setaffinity(0, [pair_core, burst_core])
        with up(small(100_000, west)) as net:
            net["west"].pin(node_core)
            os.sched_setaffinity(0, [pair_core])
            time.sleep(3)
            for master in MASTERS * 6:
                taken = stalls.stopwatch()
                fault = beside_a_burst(net, master, cores)
                if seconds := taken():
                    print(f"# the host took a core for {1000 * seconds:.0f} ms")
                elif fault:
                    yield fault


if __name__ == "__main__":
    raise SystemExit("\n".join(on_a_busy_host()) or None)
