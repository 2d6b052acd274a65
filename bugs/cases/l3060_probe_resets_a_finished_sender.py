"""What a program sent before its orderly close waits for a slow reader, or for the next key (docs/proxy.md#what-holds)."""

import os
import signal
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import KEYBRAID, Faults, Net, bug, diamond, up, wait_for

TARGET, LISTEN, ACCEPT = 7432, 7500, 7433
# The proxy's first probe, and the time for its last bytes, take 30 s.
WAIT_S = 40


def start_proxy(net: Net, app: str, node: str, entries: str) -> None:
    file = net.dir / f"{app}-proxy.toml"
    file.write_text(f"url = '{net.urls(node)}'\nca = 'ca.pem'\ncert = 'apps/{app}.pem'\nkey = 'apps/{app}.key'\n{entries}")
    net.spawn(app, KEYBRAID, "proxy", "--config", file)


@contextmanager
def connection() -> Iterator[tuple[Net, socket.socket, socket.socket]]:
    with up(diamond()) as net:
        host = net.new_host()
        with socket.create_server((host, TARGET)) as target:
            target.settimeout(20)
            inbound = f"service = 'db'\npeers = ['alice']\ntarget = '{host}:{TARGET}'"
            start_proxy(net, "bob", "east", f"listen = '{host}:{LISTEN}'\n[[inbound]]\n{inbound}")
            outbound = f"service = 'db'\naccept = '{host}:{ACCEPT}'\npeer = 'bob'\nconnect = '{host}:{LISTEN}'"
            start_proxy(net, "alice", "west", f"[[outbound]]\n{outbound}")
            wait_for("a key", lambda: "traffic passes" in net.log("alice"))
            with socket.create_connection((host, ACCEPT)) as near, target.accept()[0] as far:
                near.sendall(b"?")
                far.recv(1)
                yield net, near, far


def finish(sender: socket.socket, message: bytes, control: bool) -> None:
    sender.sendall(message)
    if control:
        sender.shutdown(socket.SHUT_WR)
    else:
        # Linux then forgets the closed socket after a second, and not after 60.
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)
        sender.close()


def read(reader: socket.socket, message: bytes, pause_s: float = 0) -> Faults:
    got = b""
    reader.settimeout(40)
    try:
        while piece := reader.recv(4096):
            got += piece
            time.sleep(pause_s)
    except ConnectionResetError:
        yield f"the reader got {len(got)} of {len(message)} bytes, and then a reset"
    else:
        if got != message:
            yield f"the reader got other bytes: {len(got)} of {len(message)}"


@bug("L3060", "fixed", seconds=50)
def in_a_pause(control: bool) -> Faults:
    """The master's node is stopped meanwhile. In the control the sender only half-closes."""
    with connection() as (net, near, far):
        net.signal(signal.SIGSTOP, "west")
        wait_for("the pause", lambda: "paused" in net.log("alice"))
        finish(near, b"pay 10", control)
        time.sleep(WAIT_S)
        net.signal(signal.SIGCONT, "west")
        yield from read(far, b"pay 10")


@bug("L3060", "fixed", seconds=90)
def with_a_slow_reader(control: bool) -> Faults:
    """No fault: the client reads 4 KiB each second. In the control the server only half-closes."""
    with connection() as (_, near, far):
        reply = os.urandom(4096 * (WAIT_S + 40))
        finish(far, reply, control)
        yield from read(near, reply, 1)
