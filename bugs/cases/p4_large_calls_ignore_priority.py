"""Bulk calls are refused first (docs/api.md), so they must not make a critical pair miss.

A bulk master asks for 600 of the largest batches at once, for ten slaves at its own node, which is within its quota and
uses no link. A critical pair rekeys 100 times a second beside it.
"""

import asyncio
import os
import time
from collections import Counter
from multiprocessing.synchronize import Event

from bugs.rig import (
    Client,
    Faults,
    Net,
    bug,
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
from bugs.rig.tools import allow_many_files

CALLS, SLAVES, MASTERS = 600, [f"s{n}" for n in range(10)], [f"batch{n}" for n in range(3)]


def burst(net: Net, master: str, core: int, connected: Event) -> None:
    os.sched_setaffinity(0, [core])
    like = net.client(master)
    connections = [Client(master, like.address, like.tls, timeout=10).connect() for _ in range(CALLS)]
    connected.set()
    time.sleep(1)
    for number, link in enumerate(connections):
        link.sendall(request("POST", key_path(SLAVES[number % 10], "enc_keys"), {"number": 128, "size": 8192}))
    print("bulk:", dict(Counter(link.recv(12)[9:] for link in connections)))


@bug("P4", "by-timing", "the critical pair got", seconds=20, cores=4)
def beside_a_critical_pair() -> Faults:
    allow_many_files()
    node_core, network_core, pair_core, burst_core = sorted(os.sched_getaffinity(0))
    west: list[App] = [{"name": "alice", "priority": "critical"}, *SLAVES]
    west += [{"name": master, "priority": "bulk"} for master in MASTERS]
    os.sched_setaffinity(0, [network_core])
    with up(small(200, west)) as net:
        net["west"].pin(node_core)
        os.sched_setaffinity(0, [pair_core])
        time.sleep(3)
        for master in MASTERS:
            connected = FORK.Event()
            bulk = FORK.Process(target=burst, args=(net, master, burst_core, connected), daemon=True)
            bulk.start()
            stage(connected.wait(30), "the bulk master did not connect")
            calls = asyncio.run(rekeys_on_schedule(net.client("alice"), net.client("bob"), 100, 3, warm=60))
            bulk.join(30)
            stage(bulk.exitcode == 0, "the bulk calls were not answered")
            if misses(calls):
                yield f"the critical pair got {tally(calls)}"
