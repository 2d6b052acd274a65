"""Large normal calls must not cost a critical pair its service, on slow disks either."""

import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event

from bugs.rig import (
    Faults,
    Net,
    bug,
    misses,
    rekeys_on_schedule,
    sites,
    stage,
    tally,
    up,
)
from bugs.rig.client import rekey
from bugs.rig.load import FORK
from bugs.rig.shapes import App
from bugs.rig.tools import now

MASTERS, SLAVES = [f"m{n}" for n in range(8)], [f"s{n}" for n in range(8)]
CONNECTIONS, SECONDS, SYNC_MS = 10, 5, 70


def flood(net: Net, core: int, connected: Event) -> None:
    os.sched_setaffinity(0, [core])
    pairs = [(net.client(m), net.client(s)) for m, s in zip(MASTERS, SLAVES) for _ in range(CONNECTIONS)]
    for pair in pairs:
        for end in pair:
            end.connect()
    connected.set()
    until = now() + SECONDS

    def repeat(index: int) -> None:
        while now() < until:
            rekey(*pairs[index], number=128, size=8192)

    with ThreadPoolExecutor(len(pairs)) as threads:
        list(threads.map(repeat, range(len(pairs))))


@bug("P3604", "open", "the critical pair got", seconds=15, cores=3)
def a_lasting_flood_beside_a_critical_pair(control: bool) -> Faults:
    """Eight normal pairs, two of them within west, keep asking for the largest batch."""
    node_core, pair_core, flood_core = sorted(os.sched_getaffinity(0))
    west: list[App] = [{"name": "alice", "priority": "critical"}, *MASTERS, *SLAVES[:2]]
    os.sched_setaffinity(0, [pair_core, flood_core])
    with up(sites(100_000, west, ["bob", *SLAVES[2:]]), shim=True) as net:
        net["west"].pin(node_core)
        os.sched_setaffinity(0, [pair_core])
        for name in net.nodes:
            net[name].delay_syncs(SYNC_MS)
        alice, bob = net.client("alice"), net.client("bob")
        time.sleep(1)
        asyncio.run(rekeys_on_schedule(alice, bob, 30, 2))
        connected = FORK.Event()
        others = FORK.Process(target=flood, args=(net, flood_core, connected), daemon=True)
        if not control:
            others.start()
            stage(connected.wait(30), "the normal pairs did not connect")
        calls = asyncio.run(rekeys_on_schedule(alice, bob, 30, SECONDS, warm=16))
        if not control:
            others.join(30)
            stage(others.exitcode == 0, "the normal pairs' calls were not answered")
        if misses(calls):
            yield f"the critical pair got {tally(calls)}"
