"""A machine with more handshakes than it has time for may refuse callers, but must do so at once."""

import json
import os
import selectors
import signal
import socket
import ssl
import time
from contextlib import suppress

from bugs.rig import Faults, bug, diamond, keybraid, scratch, stage, up
from bugs.rig.tools import allow_many_files

WAITING, TURN_S, MOST_TURNS = 3000, 0.05, 60
HANG_S = 1

SCENARIO = """network = "network.toml"
head_start_s = 2
duration_s = 3
traffic = [{ from = "west", to = "east", pairs = 2000, rekey_hz = 2 }]
"""


@bug("P460", "by-timing", "left a call unanswered", seconds=15, cores=2)
def a_new_connection_for_each_call(control: bool) -> Faults:
    folder = scratch()
    (folder / "network.toml").write_text(diamond().text())
    (folder / "scenario.toml").write_text(SCENARIO)
    drilled = keybraid("drill", folder / "scenario.toml", "--json", *[] if control else ["--handshake-per-call"])
    stage(drilled.returncode != 2, drilled.stderr)
    yield from (found["detail"] for found in json.loads(drilled.stdout)["violations"] if found["kind"] == "hang")


def client_hello(tls: ssl.SSLContext, host: str) -> bytes:
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=host).do_handshake()
    return outgoing.read()


@bug("P460", "open", "neither answered nor closed", seconds=15)
def the_start_of_a_flood(control: bool) -> Faults:
    """The node runs in turns, and callers are added while it is paused. So it always has more than it has time for."""
    allow_many_files()
    with up(diamond()) as net, selectors.DefaultSelector() as waiting:
        west = net["west"]
        west.pin(min(os.sched_getaffinity(0)))
        address = west.address()
        hello = client_hello(net.identity("apps/alice"), address[0])
        resumed: list[float] = []
        for turn in range(MOST_TURNS):
            west.signal(signal.SIGSTOP)
            for answered, _ in waiting.select(0):
                waiting.unregister(answered.fileobj).data[1].close()
            oldest = min((it.data[0] for it in waiting.get_map().values()), default=turn)
            if oldest < turn and time.monotonic() - resumed[oldest] > HANG_S:
                yield f"a caller was neither answered nor closed for {HANG_S} s"
                return
            for _ in range((1 if control else WAITING) - len(waiting.get_map())):
                caller = socket.socket()
                caller.connect(address)
                caller.sendall(hello)
                waiting.register(caller, selectors.EVENT_READ, (turn, caller))
            west.signal(signal.SIGCONT)
            resumed.append(time.monotonic())
            time.sleep(TURN_S)
