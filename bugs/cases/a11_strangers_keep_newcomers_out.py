"""Connections that never show a certificate must not keep others from connecting (docs/threat-model.md).

For 5 s one process opens connections from 127.0.0.2, as fast as it can. Honest callers come from 127.0.0.1, each time on
a new connection, and nine in ten must get an answer.
"""

import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from bugs.rig import Faults, bug, now, ring, stage, up
from bugs.rig.client import Address
from bugs.rig.load import FORK
from bugs.rig.tools import allow_many_files

IP_BIND_ADDRESS_NO_PORT, SECONDS = 24, 5


def flood(address: Address, data: bytes, most_open: int) -> None:
    held, until = deque[socket.socket](), now() + SECONDS
    while now() < until:
        held.append(link := socket.socket())
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        link.setblocking(False)
        link.bind(("127.0.0.2", 0))
        link.connect_ex(address)
        with suppress(OSError):
            link.send(data)
        if len(held) > most_open:
            held.popleft().close()


def unanswered(address: Address, data: bytes, most_open: int, callers: dict[str, Callable[[], int]]) -> Faults:
    allow_many_files()
    flooder, until = FORK.Process(target=flood, args=(address, data, most_open)), now() + SECONDS
    flooder.start()
    statuses: dict[str, list[int]] = {who: [] for who in callers}

    def keep_calling(who: str) -> None:
        while now() < until:
            statuses[who].append(callers[who]())
            time.sleep(0.05)

    with ThreadPoolExecutor(3 * len(callers)) as pool:
        list(pool.map(keep_calling, [*callers] * 3))
    flooder.join()
    stage(flooder.exitcode == 0, "the flood failed")
    for who, seen in statuses.items():
        if seen.count(0) * 10 > len(seen):
            yield f"{seen.count(0)} of {len(seen)} calls of {who} got no answer"


@bug("A11", "by-timing", "no answer", seconds=9, cores=3, root=True)
def recorded_hellos_at_the_api() -> Faults:
    hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
    with up(ring(a=["alice"], b=["bob"], c=[])) as net:
        net.client("alice").issue("bob")
        alice, operator = net.identity("apps/alice"), net.identity("operator")
        callers: dict[str, Callable[[], int]] = {
            "an application": lambda: net.caller("alice", "a", alice).call("bob", "enc_keys").status,
            "an operator": lambda: net.caller("operator", "a", operator).ask("GET", "/admin/v1/status").status,
        }
        yield from unanswered(net["a"].address(), hello.read(), 9000, callers)


@bug("A11", "by-timing", "no answer", seconds=9, cores=3, root=True)
def idle_connections_at_the_monitor() -> Faults:
    with up(ring(a=["alice"], b=["bob"], c=[])) as net:
        yield from unanswered(
            net["a"].address("monitor"), b"", 3000, {"/readyz": lambda: net["a"].monitor("/readyz")[0]}
        )
