"""A caller among more than 400 whose handshake cannot begin in time gets a TLS alert (docs/api.md)."""

import os
import selectors
import signal
import socket
import time

from bugs.cases.p1330_pause_is_taken_for_a_flood import HANDSHAKE_RECORD, client_hello
from bugs.rig import Faults, bug, diamond, up
from bugs.rig.tools import allow_many_files

WAITING, MOST_TURNS = 3000, 60
RUN_S, STOP_S = 0.05, 0.45
INTERNAL_ERROR = bytes([21, 3, 3, 0, 2, 2, 80])


@bug("P460", "fixed", seconds=15)
def a_crowd_at_a_node_that_runs_in_turns() -> Faults:
    """Callers are added while it is paused, so it always has more than it has time for."""
    allow_many_files()
    with up(diamond()) as net, selectors.DefaultSelector() as waiting:
        west = net["west"]
        west.pin(min(os.sched_getaffinity(0)))
        address = west.address()
        hello = client_hello(net.identity("apps/alice"), address[0])
        west.signal(signal.SIGSTOP)
        for _ in range(MOST_TURNS):
            for _ in range(WAITING - len(waiting.get_map())):
                caller = socket.create_connection(address)
                caller.sendall(hello)
                waiting.register(caller, selectors.EVENT_READ, caller)
            west.signal(signal.SIGCONT)
            time.sleep(RUN_S)
            west.signal(signal.SIGSTOP)
            time.sleep(STOP_S)
            for ready, _ in waiting.select(0):
                with waiting.unregister(ready.fileobj).data as caller:
                    answer = caller.recv(len(INTERNAL_ERROR))
                if answer == INTERNAL_ERROR:
                    return
                if not answer.startswith(HANDSHAKE_RECORD):
                    yield f"a caller got {answer!r}, which is neither a handshake nor the alert"
                    return
        yield "no caller was ever turned away"
