"""One of a few waiting handshakes is closed only while connections keep coming too fast (docs/api.md)."""

import os
import select
import signal
import socket
import ssl
import time
from contextlib import suppress

from bugs.rig import Faults, bug, diamond, stage, up

BURST, LATECOMERS, TRIES = 200, 10, 5
PAUSE_S = 2.2
HANDSHAKE_RECORD = b"\x16"


def client_hello(tls: ssl.SSLContext, host: str) -> bytes:
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=host).do_handshake()
    return outgoing.read()


def is_answered(caller: socket.socket) -> bool:
    with caller, suppress(ConnectionError):
        return caller.recv(1) == HANDSHAKE_RECORD
    return False


@bug("P1330", "fixed", seconds=20)
def in_the_middle_of_one_small_burst(control: bool) -> Faults:
    """A few more callers come during the pause. In the control it lasts half as long."""
    with up(diamond()) as net:
        west = net["west"]
        west.pin(min(os.sched_getaffinity(0)))
        address = west.address()
        hello = client_hello(net.identity("apps/alice"), address[0])

        def dial() -> socket.socket:
            caller = socket.create_connection(address, 10)
            caller.sendall(hello)
            return caller

        has_caught_some = False
        for _ in range(TRIES):
            west.signal(signal.SIGSTOP)  # So that they come at once, however slow this script is.
            callers = [dial() for _ in range(BURST)]
            west.signal(signal.SIGCONT)
            while len(select.select(callers, [], [])[0]) < BURST / 4:
                time.sleep(0.001)
            west.signal(signal.SIGSTOP)
            time.sleep(PAUSE_S / 2 if control else PAUSE_S)
            has_caught_some |= len(select.select(callers, [], [])[0]) < BURST
            callers += [dial() for _ in range(LATECOMERS)]
            west.signal(signal.SIGCONT)
            if closed := sum(not is_answered(it) for it in callers):
                yield f"{closed} of {len(callers)} callers were closed with no answer"
                return
        stage(has_caught_some, "callers were waiting during a pause")
