"""Signs of life from each machine, from which `outages` works out the faults.

A beacon starts with a machine's nodes, and suffers whatever they do. It shares nothing
else with them, so a node that dies or stalls by itself is not excused.
"""

import contextlib
import json
import socket
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, NoReturn

PEER_PORT, LISTENER_PORT = 14000, 14001
PERIOD_S = 0.025
DEAF_AFTER_S = 0.25
BEATS_PER_TCP_SURVEY = 3
ESTABLISHED = "01"


class Beat(NamedTuple):
    host: str
    nodes: list[str]
    disk: str  # What the nodes were started with.
    started: float
    number: int
    at: float
    deaf_to: list[str]  # The machines that it has not heard lately.
    stuck_to: Sequence[str] = ()  # Those to which the kernel is sending a packet again.
    copied: float = 0.0  # When an old disk was copied, if that is known.


def bound(port: int) -> socket.socket:
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", port))
    return udp


def retransmitting() -> set[str]:
    """The far addresses of this machine's connections that wait to retransmit."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {
        socket.inet_ntoa(int(row[2][:8], 16).to_bytes(4, sys.byteorder))
        for row in rows
        if row[3] == ESTABLISHED and int(row[6], 16)
    }


def send(
    host: str,
    peers: list[str],
    listener: str,
    nodes: list[str],
    disk: str,
    copied: float,
) -> NoReturn:
    udp, started = bound(PEER_PORT), time.time()
    udp.setblocking(False)
    heard = {peer: started for peer in peers if peer != host}
    names = {socket.gethostbyname(peer): peer for peer in heard}
    report_to = socket.gethostbyname(listener), LISTENER_PORT
    number = 0
    while True:
        number += 1
        stuck = set() if number % BEATS_PER_TCP_SURVEY else retransmitting()
        stuck_to = [name for address, name in names.items() if address in stuck]
        now = round(time.time(), 4)
        with contextlib.suppress(BlockingIOError):
            while True:
                heard[udp.recv(256).decode()] = now
        deaf_to = [peer for peer, at in heard.items() if at < now - DEAF_AFTER_S]
        beat = Beat(host, nodes, disk, started, number, now, deaf_to, stuck_to, copied)
        messages = [(host, (address, PEER_PORT)) for address in names]
        for text, target in [(json.dumps(beat), report_to), *messages]:
            with contextlib.suppress(OSError):  # A partition can fail the send itself.
                udp.sendto(text.encode(), target)
        time.sleep(PERIOD_S)


def listen(folder: Path) -> NoReturn:
    folder.mkdir(parents=True, exist_ok=True)
    udp = bound(LISTENER_PORT)
    with (folder / "beats.jsonl").open("ab", buffering=0) as beats:
        while True:
            beats.write(udp.recv(65536) + b"\n")
