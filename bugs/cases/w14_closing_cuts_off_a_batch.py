"""A server must read on after `Connection: close`, or its reset can destroy the reply (RFC 9112, 9.6).

Alice asks for 128 keys of 8,192 bits with that header, and a moment later sends something more, except in the control.
"""

import socket
import ssl
import time
from collections.abc import Callable
from contextlib import suppress

from bugs.rig import Client, Faults, bug, deploy, small, stage
from bugs.rig.client import key_path, request


def ask(alice: Client, afterwards: Callable[[ssl.SSLObject], object] | None) -> bytes:
    incoming, outgoing, reply = ssl.MemoryBIO(), ssl.MemoryBIO(), b""
    tls = alice.tls.wrap_bio(incoming, outgoing, server_hostname=alice.address[0])
    with socket.create_connection(alice.address, 5) as raw:
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def flush(then_wait_s: float) -> None:
            raw.sendall(outgoing.read())
            time.sleep(then_wait_s)

        while True:
            with suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                break
            flush(0)
            incoming.write(raw.recv(1 << 16))
        flush(0.05)
        tls.write(request("POST", key_path("bob", "enc_keys"), {"number": 128, "size": 8192}, "Connection: close\r\n"))
        flush(0.001)
        with suppress(ssl.SSLWantReadError):
            if afterwards:
                afterwards(tls)
        with suppress(ConnectionError):
            flush(0.1)
        with suppress(ConnectionResetError):
            while data := raw.recv(1 << 20):
                incoming.write(data)
    with suppress(ssl.SSLError):
        while data := tls.read(1 << 20):
            reply += data
    return reply


def cut_replies(afterwards: Callable[[ssl.SSLObject], object], control: bool) -> Faults:
    with deploy(small(40_000), hosts=2) as net:
        alice = net.client("alice")
        alice.issue("bob", number=128, size=8192)
        served = [
            reply for reply in (ask(alice, None if control else afterwards) for _ in range(8)) if reply[9:12] == b"200"
        ]
        stage(served, "every call was refused")
        if cut := sum(not reply.endswith(b"}") for reply in served):
            yield f"{cut} of {len(served)} replies were cut off"


@bug("W14", "by-timing", "cut off", seconds=8, cores=2)
def a_stray_line_end(control: bool) -> Faults:
    yield from cut_replies(lambda tls: tls.write(b"\r\n"), control)


@bug("W14", "by-timing", "cut off", seconds=8, cores=2)
def a_close_notify(control: bool) -> Faults:
    yield from cut_replies(ssl.SSLObject.unwrap, control)
