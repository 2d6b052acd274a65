"""What a machine can do with no product in the way, timed all through a run."""

import os
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

PORT = 14000
# About the size of a call, and of a commit.
MESSAGE, COMMIT = 300, 1024
SLEEP_S = 0.01


def begin(work: Callable[[], object]) -> None:
    threading.Thread(target=work, daemon=True).start()


class Bare:
    """Each probe's samples, as when each began in seconds and what it took in ms. Of sleeps, only the late are kept."""

    def __init__(self, folder: Path, scratch: Path, name: str, peer: str, start: float) -> None:
        self.start, self.samples = start, dict[str, list[tuple[float, float]]]()
        # The peer's clock less ours, by the quickest echo.
        self.quickest_s, self.skew_s = 1.0, 0.0
        self.here, self.peer = (name if name.startswith("127.") else "", PORT), (socket.gethostbyname(peer), PORT)
        self.server, self.client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        for tls in self.server, self.client:
            tls.check_hostname, tls.verify_mode = False, ssl.CERT_REQUIRED
            tls.load_cert_chain(folder / "bare.pem", folder / "bare.key")
            tls.load_verify_locations(folder / "bare.pem")
        self.udp, self.line = socket.socket(type=socket.SOCK_DGRAM), list[ssl.SSLSocket]()
        self.udp.settimeout(1)
        self.file = os.open(scratch / "bare", os.O_WRONLY | os.O_CREAT)
        begin(self.answer_echoes)
        begin(self.answer_exchanges)

    def watch(self) -> None:
        for kind, work in ("sync", self.sync), ("echo", self.echo), ("exchange", self.exchange):
            self.keep(kind, work, 0.1, 0)
        self.keep("sleep", lambda: time.sleep(SLEEP_S), 0, SLEEP_S + 0.002)

    def keep(self, kind: str, work: Callable[[], None], pause_s: float, least_s: float) -> None:
        samples = self.samples.setdefault(kind, [])

        def repeat() -> None:
            while True:
                at_s, began = time.time() - self.start, time.perf_counter()
                with suppress(OSError):
                    work()
                    if (took_s := time.perf_counter() - began) >= least_s:
                        samples.append((round(at_s, 3), round(1e3 * took_s, 3)))
                if pause_s:
                    # At random, or the probes would fall together and time each other.
                    time.sleep(pause_s * (0.5 + os.urandom(1)[0] / 255))

        begin(repeat)

    def sync(self) -> None:
        os.pwrite(self.file, bytes(COMMIT), 0)
        os.fdatasync(self.file)

    def echo(self) -> None:
        self.udp.sendto(word := struct.pack("d", sent := time.time()), self.peer)
        while (reply := self.udp.recv(16))[:8] != word:
            pass
        if (took_s := time.time() - sent) < self.quickest_s:
            self.quickest_s, self.skew_s = took_s, struct.unpack("d", reply[8:])[0] - sent - took_s / 2

    def exchange(self) -> None:
        line = self.line.pop() if self.line else self.client.wrap_socket(socket.create_connection(self.peer, 1))
        line.sendall(bytes(MESSAGE))
        if not line.recv(MESSAGE):
            raise ConnectionResetError
        self.line.append(line)

    def answer_echoes(self) -> None:
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind(self.here)
        while True:
            word, sender = server.recvfrom(8)
            server.sendto(word + struct.pack("d", time.time()), sender)

    def answer_exchanges(self) -> None:
        def answer(plain: socket.socket) -> None:
            with suppress(OSError), self.server.wrap_socket(plain, server_side=True) as line:
                while message := line.recv(MESSAGE):
                    line.sendall(message)

        server = socket.create_server(self.here)
        while True:
            threading.Thread(target=answer, args=server.accept()[:1], daemon=True).start()
