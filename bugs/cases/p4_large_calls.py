"""One caller's large calls must not cost a caller of a higher class, or one with another slave's node, its service."""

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
    bug,
    misses,
    rekeys_on_schedule,
    sites,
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


@bug("P4", "by-timing", "the critical pair got", seconds=20, cores=4)
def normal_calls_beside_a_critical_pair() -> Faults:
    """A normal master asks for 600 of the largest batches at once. A critical pair rekeys 100 times a second."""
    allow_many_files()
    node_core, network_core, pair_core, burst_core = sorted(os.sched_getaffinity(0))
    west: list[App] = [{"name": "alice", "priority": "critical"}, *SLAVES, *MASTERS]
    os.sched_setaffinity(0, [network_core])
    with up(small(100_000, west)) as net:
        net["west"].pin(node_core)
        os.sched_setaffinity(0, [pair_core])
        time.sleep(3)
        for master in MASTERS:
            connected = FORK.Event()
            flood = FORK.Process(target=burst, args=(net, master, burst_core, connected), daemon=True)
            flood.start()
            stage(connected.wait(30), "the burst's master did not connect")
            calls = asyncio.run(rekeys_on_schedule(net.client("alice"), net.client("bob"), 100, 3, warm=60))
            flood.join(30)
            stage(flood.exitcode == 0, "the burst's calls were not answered")
            if misses(calls):
                yield f"the critical pair got {tally(calls)}"


def take_turns(net: Net, core: int) -> None:
    """Leaves west a twentieth of its core, in stops that are too short to make a rekey late by themselves."""
    os.sched_setaffinity(0, [core])
    while True:
        net["west"].signal(signal.SIGSTOP)
        time.sleep(0.019)
        net["west"].signal(signal.SIGCONT)
        time.sleep(0.001)


@bug("P4", "open", "the critical pair got", seconds=60, cores=3)
def the_same_on_a_busy_host(control: bool) -> Faults:
    """The pair rekeys 20 times a second, which west has time for. One of eighteen bursts must make it miss."""
    allow_many_files()
    node_core, pair_core, burst_core = sorted(os.sched_getaffinity(0))
    west: list[App] = [{"name": "alice", "priority": "critical"}, *SLAVES, *MASTERS]
    os.sched_setaffinity(0, [pair_core, burst_core])
    with up(small(100_000, west)) as net:
        net["west"].pin(node_core)
        os.sched_setaffinity(0, [pair_core])
        time.sleep(3)
        for master in MASTERS * (1 if control else 6):
            connected = FORK.Event()
            flood = FORK.Process(target=burst, args=(net, master, burst_core, connected), daemon=True)
            host = FORK.Process(target=take_turns, args=(net, node_core), daemon=True)
            if not control:
                flood.start()
                stage(connected.wait(30), "the burst's master did not connect")
            host.start()
            calls = asyncio.run(rekeys_on_schedule(net.client("alice"), net.client("bob"), 20, 3, warm=12))
            host.kill()
            host.join()
            net["west"].signal(signal.SIGCONT)
            print(tally(calls), "the slowest took", max(call.took for call in calls))
            if not control:
                flood.join(30)
                stage(flood.exitcode == 0, "the burst's calls were not answered")
            if misses(calls):
                yield f"the critical pair got {tally(calls)}"
                return


@bug("P4", "fixed", seconds=12, cores=2)
def bulk_calls_beside_two_that_wait_for_a_hung_node(control: bool) -> Faults:
    """Two bulk masters ask for keys for north, which has just hung. A third asks for keys of its own node."""
    west: list[App] = [{"name": name, "priority": "bulk"} for name in [*MASTERS, "carol"]]
    with Stalls() as stalls, up(sites(100_000, west)) as net:
        net.must("enrol", "nora", "--node", "north")
        bystander, waiting = net.client(MASTERS[2]), [net.client(master) for master in MASTERS[:2] * 8]
        bystander.issue("carol", **LARGEST)
        for master in waiting:
            master.call("nora", "status")
        time.sleep(3)

        def ask_beside_them() -> str:
            if not control:
                net["north"].signal(signal.SIGSTOP)
            for master in waiting:
                master.send("POST", key_path("nora", "enc_keys"), LARGEST)
            time.sleep(0.04)
            outcome = bystander.call("carol", "enc_keys", LARGEST).outcome
            print("the two got", Counter(master.read().outcome for master in waiting))
            net["north"].signal(signal.SIGCONT)
            return outcome

        if (outcome := stalls.around(ask_beside_them, pause_s=3)) != "ok":
            yield f"the bystander got {outcome}"
