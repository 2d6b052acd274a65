"""One caller's flood, within the documented limits, must not delay a critical pair (docs/threat-model.md)."""

import asyncio
import os
import selectors
import socket
import ssl
import time
from contextlib import suppress
from multiprocessing.synchronize import Event

from bugs.rig import (
    Background,
    Client,
    Faults,
    bug,
    misses,
    now,
    rekeys_on_schedule,
    ring,
    small,
    stage,
    tally,
    up,
)
from bugs.rig.load import FORK
from bugs.rig.tools import allow_many_files

BODY = b'{"x":[' + b'{"":0},' * 9000 + b"0]}"
LARGE = b"POST /api/v1/keys/bob/dec_keys HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY)
SMALL = b"GET /api/v1/keys/bob/enc_keys HTTP/1.1\r\n\r\n" * 300
DEPTH, PIPELINE_S = 400, 6


def flood(like: Client, count: int, requests: bytes, connected: Event) -> None:
    sent: dict[ssl.SSLSocket, int] = {}
    for _ in range(count):
        with suppress(OSError):
            link = like.tls.wrap_socket(socket.create_connection(like.address, 5), server_hostname=like.address[0])
            link.setblocking(False)
            sent[link] = 0
    connected.set()
    until = now() + 5
    while now() < until:
        for link in sent:
            with suppress(OSError):
                all(link.recv(1 << 16) for _ in range(1000))
            with suppress(OSError):
                sent[link] += link.send(requests[sent[link] % len(requests) :])
        time.sleep(0.002)


def beside_a_flood(flooder: str, count: int, requests: bytes) -> Faults:
    """Nine in ten of the critical master's calls must be served in time."""
    capped = {"name": "mallory", "priority": "bulk", "max_bits_per_s": 256}
    with up(ring(a=[{"name": "ledger", "priority": "critical"}, capped, "carol"], b=["bob"], c=[])) as net:
        ledger, like, connected = net.client("ledger", timeout=20), net.client(flooder), FORK.Event()
        net.must("revoke", "carol")
        ledger.issue("bob")
        process = FORK.Process(target=flood, args=(like, count, requests, connected))
        process.start()
        stage(connected.wait(30), "the flooder did not connect")
        with Background(20, lambda: ledger.call("bob", "enc_keys").outcome) as load:
            process.join()
        stage(process.exitcode == 0, "the flood failed")
        if misses(load.calls) * 10 > len(load.calls):
            yield f"the critical master got {tally(load.calls)}"


@bug("A13", "by-timing", "the critical master got", seconds=12, cores=3)
def large_bodies_from_a_capped_application() -> Faults:
    yield from beside_a_flood("mallory", 32, LARGE)


@bug("A13", "by-timing", "the critical master got", seconds=12, cores=3)
def pipelining_by_a_revoked_application() -> Faults:
    yield from beside_a_flood("carol", 400, SMALL)


def pipeline(like: Client, core: int, connected: Event) -> None:
    """On 500 connections, for a slave that is not enrolled. It reads every reply."""
    os.sched_setaffinity(0, [core])
    requests = b"GET /api/v1/keys/nobody/enc_keys HTTP/1.1\r\nHost: k\r\n\r\n" * DEPTH
    owed = {Client(like.app, like.address, like.tls, timeout=10).connect(): DEPTH for _ in range(500)}
    ready = selectors.DefaultSelector()
    connected.set()
    time.sleep(0.5)
    for link in owed:
        link.sendall(requests)
        link.setblocking(False)
        ready.register(link, selectors.EVENT_READ, link)
    until = now() + PIPELINE_S
    while now() < until:
        for link in (key.data for key, _ in ready.select(0.1)):
            with suppress(ssl.SSLWantReadError):
                while data := link.recv(1 << 16):
                    owed[link] -= data.count(b"HTTP/1.1 ")
            if owed[link] == 0:
                owed[link] = DEPTH
                link.sendall(requests)


@bug("A13", "by-timing", "the critical pair got", seconds=15, cores=4)
def pipelining_by_a_bulk_application() -> Faults:
    allow_many_files()
    node_core, network_core, pair_core, flood_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [network_core])
    with up(small(200, [{"name": "alice", "priority": "critical"}, {"name": "batch", "priority": "bulk"}])) as net:
        net["west"].pin(node_core)
        os.sched_setaffinity(0, [pair_core])
        time.sleep(3)
        alice, bob, connected = net.client("alice"), net.client("bob"), FORK.Event()
        asyncio.run(rekeys_on_schedule(alice, bob, 20, 2))
        FORK.Process(target=pipeline, args=(net.client("batch"), flood_core, connected), daemon=True).start()
        stage(connected.wait(30), "the bulk application did not connect")
        if misses(calls := asyncio.run(rekeys_on_schedule(alice, bob, 20, PIPELINE_S, warm=40))):
            yield f"the critical pair got {tally(calls)}"
