"""A proxy on each way from one machine to another, which can be slow, long or cut."""

import itertools
import json
import queue
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import cast

from bugs.case import Faults, stage
from bugs.rig.certificates import large_crl
from bugs.rig.client import Address, Client
from bugs.rig.launch import bundle
from bugs.rig.machine import Machine
from bugs.rig.net import Net
from bugs.rig.shapes import Shape
from bugs.rig.tools import now

HALF_A_MEGABIT = 62_500
HEARD_BY_S = 7
"""A machine that hears nobody may serve until its contacts' words have crossed these lines."""


@dataclass
class Line:
    bytes_per_s: float = 1e9
    """For each connection."""
    round_trip_s: float = 0
    is_cut: bool = False

    def serve(self, listener: socket.socket, to: Address) -> None:
        while True:
            threading.Thread(target=self.join, args=(listener.accept()[0], to), daemon=True).start()

    def join(self, near: socket.socket, to: Address) -> None:
        time.sleep(self.round_trip_s)  # TCP's own handshake
        with near, suppress(OSError), socket.create_connection(to) as far:
            threading.Thread(target=self.carry, args=(far, near), daemon=True).start()
            self.carry(near, far)

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        """It reads at once, since a node hangs up on a window that stays shut for a second."""
        held: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

        def read() -> None:
            with suppress(OSError):
                while data := source.recv(8192):
                    held.put((now() + self.round_trip_s / 2, data))
            held.put(None)

        threading.Thread(target=read, daemon=True).start()
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (sent := held.get()) and not self.is_cut:
                due, data = sent
                time.sleep(max(0, due - now()) + len(data) / self.bytes_per_s)
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Fuse(Line):
    """Once it is armed, it passes so many bytes and then blows."""

    bytes_left = float("inf")
    blow: Callable[[], None]

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1500)) and not self.is_cut:
                sink.sendall(data)
                self.bytes_left -= len(data)
                if self.bytes_left <= 0:
                    self.blow()
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Lines:
    def __init__(self, net: Net) -> None:
        """Call it before the bundles are installed."""
        bundles = {it.name: Machine(it, [], it) for it in sorted(net.dir.glob("nodes/*"))}
        self.lines = {frozenset(ends): Line() for ends in itertools.combinations(bundles, 2)}
        for name, own in bundles.items():
            dial = {}
            for other in bundles.keys() - {name}:
                listener, line = socket.create_server(("127.0.0.1", 0)), self.lines[frozenset((name, other))]
                threading.Thread(target=line.serve, args=(listener, bundles[other].address("peer")), daemon=True).start()
                dial[json.dumps(other)] = f'"127.0.0.1:{listener.getsockname()[1]}"'
            own.set("dial", **dial)

    def of(self, *names: str) -> list[Line]:
        """Those between these machines and the rest."""
        return [line for ends, line in self.lines.items() if len(ends & set(names)) == 1]

    def fuse(self, name: str, other: str) -> Fuse:
        """Makes their line one that cuts the first machine off. Call it before the bundles are installed."""
        fuse = cast(Fuse, self.lines[frozenset((name, other))])
        fuse.__class__, fuse.blow = Fuse, lambda: self.set(name, is_cut=True)
        return fuse

    def set(self, *names: str, bytes_per_s: float = 1e9, round_trip_s: float = 0, is_cut: bool = False) -> None:
        for line in self.of(*names):
            line.bytes_per_s, line.round_trip_s, line.is_cut = bytes_per_s, round_trip_s, is_cut


@contextmanager
def with_large_editions(shape: Shape) -> Iterator[tuple[Net, Lines]]:
    with bundle(shape) as net:
        lines = Lines(net)
        net.install_all()
        net.must("trust-ca", large_crl())
        yield net, lines


def served_after_start(net: Net, revoked: Client, slave: str, *names: str) -> Faults:
    """Starts these machines, and asks for keys until the caller is shut out."""
    net.start(*names)
    began, served = now(), []
    while (outcome := revoked.call(slave, "enc_keys").outcome) != "401":
        print(f"{now() - began:.2f} s: {outcome}")
        stage(now() < began + 60, "its node hears of the change")
        served += [now() - began] * (outcome == "ok")
        time.sleep(0.05)
    if late := [at for at in served if at > HEARD_BY_S]:
        yield f"the revoked {revoked.app} got {len(served)} keys, until {late[-1]:.1f} s after the start"
