"""A real network, the programs that drive each client, and a relay that loses replies."""

import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.request
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")
ROOT = Path(__file__).parents[4]
KINDS = ("rust", "python", "java")
PATIENCE = 60.0
NETWORK = """
node = [
  { name = "west", standby = true, apps = [{ name = "alice", recovery = "south" }, { name = "slow", max_bits_per_s = 256 }] },
  { name = "east", standby = true, apps = ["bob"] },
  { name = "north" },
  { name = "south" },
]
link = [
  { ends = ["west", "north"], kbps = 60.0 },
  { ends = ["north", "east"], kbps = 60.0 },
  { ends = ["west", "south"], kbps = 60.0 },
  { ends = ["south", "east"], kbps = 60.0 },
  { ends = ["north", "south"], kbps = 60.0 },
]
"""


def until(look: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)
    return found


@cache
def java() -> list[str]:
    built = subprocess.run([ROOT / "java/build.sh"], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
    # A JVM with the same ID in another namespace would share its file of counters, and it warns of that on stdout.
    options = ["-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
    return ["java", *options, "-cp", f"{built}:{ROOT}/java/target/test-classes"]


def command(kind: str) -> list[str]:
    if kind == "java":
        return [*java(), "keybraid.Driver"]
    if kind == "python":
        return [sys.executable, str(Path(__file__).with_name("driver.py"))]
    return [str(ROOT / "target/debug/examples/driver")]


class Keys(NamedTuple):
    is_shielded: bool
    is_repeat: bool
    keys: list[str]
    """Each is an ID, a colon, and the bytes in hex."""


def ids(keys: Iterable[str]) -> str:
    return " ".join(key.split(":")[0] for key in keys)


class Driver:
    def __init__(self, kind: str, *arguments: str) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen([*command(kind), *arguments], stdin=pipe, stdout=pipe, text=True)
        self.greeting = self.hear()

    def hear(self) -> str:
        """Each language has its own way to write `true` and `rate_limit`."""
        assert self.process.stdout
        return str(self.process.stdout.readline().strip().lower().replace("_", ""))

    def ask(self, line: str) -> str:
        print(line, file=self.process.stdin, flush=True)
        return self.hear()

    def keys(self, line: str) -> Keys:
        answer = self.ask(line).split()
        assert answer[:1] == ["keys"], f"{self.process.args!r} answered {answer} to {line}"
        return Keys(answer[1] == "true", answer[2] == "true", answer[3:])

    def new(self, count: int = 1) -> list[str]:
        return self.keys(f"new bob {count} 256 false").keys

    def collect(self, keys: list[str]) -> Keys:
        collected = self.keys(f"collect alice {ids(keys)}")
        assert collected.keys == keys, "the two ends have different keys"
        return collected

    def close(self) -> None:
        self.process.communicate()

    def kill(self) -> None:
        if self.process.returncode is None:
            self.process.kill()
            self.close()


class Relay:
    """Passes connections on to a machine. While `loses` is above 0, a reply is dropped and its connection is closed.

    The first `dead` connections pass nothing, and stay open.
    """

    def __init__(self, url: str, host: str) -> None:
        self.port, self.loses, self.accepted, self.dead = int(url.rsplit(":", 1)[1]), 0, 0, 0
        self.listener = socket.create_server((host, 0))
        self.url = f"https://{host}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
                self.accepted += 1
                for ends in ((near, far, False), (far, near, True)):
                    threading.Thread(target=self.pump, args=(self.accepted, *ends), daemon=True).start()

    def pump(self, number: int, source: socket.socket, sink: socket.socket, is_reply: bool) -> None:
        with source, suppress(OSError):
            while piece := source.recv(1 << 16):
                if number <= self.dead:
                    continue
                if is_reply and self.loses > 0:
                    self.loses -= 1
                    break
                sink.sendall(piece)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


class SlowMachine:
    """Has a node's certificate, notes when it is asked for a status, and rejects each request after `delay` seconds.

    It does not know conditional tries, which so cost it nothing, and are noted apart.
    """

    NO_SUCH_PATH = b"HTTP/1.1 404 No\r\nContent-Length: 2\r\n\r\n{}"

    def __init__(self, bundle: Path, delay: float) -> None:
        self.delay, self.asked, self.asked_conditionally = delay, list[float](), list[float]()
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(bundle / "node.pem", bundle / "node.key")
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"https://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self.answer, args=self.listener.accept()[:1], daemon=True).start()

    def answer(self, raw: socket.socket) -> None:
        with suppress(OSError), self.tls.wrap_socket(raw, server_side=True) as link, link.makefile("rb") as lines:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_conditional = False
            for line in lines:
                if line.startswith(b"GET "):
                    is_conditional = b"/if-partner-silent/" in line
                    if b"/status" in line:
                        (self.asked_conditionally if is_conditional else self.asked).append(time.monotonic())
                if line == b"\r\n":
                    link.sendall(self.reply(is_conditional))

    def reply(self, is_conditional: bool) -> bytes:
        if is_conditional:
            return self.NO_SUCH_PATH
        time.sleep(self.delay)
        return b'HTTP/1.1 400 No\r\nContent-Length: 16\r\n\r\n{"message":"no"}'

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


class OverloadedMachine(SlowMachine):
    """Refuses new keys for Bob with a pause of 2 s, notes when, and rejects all else."""

    def answer(self, raw: socket.socket) -> None:
        body = b'{"message":"busy","details":[{"keybraid_reason":"overloaded"}]}'
        refusal = b"HTTP/1.1 503 No\r\nKeybraid-Pause-Ms: 2000\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        with suppress(OSError), self.tls.wrap_socket(raw, server_side=True) as link, link.makefile("rb") as lines:
            is_refused = False
            # A body has no line end, and so begins the next request's first line.
            for line in lines:
                if b" HTTP/1.1" in line:
                    is_refused = b"/bob/enc_keys" in line
                    self.asked += [time.monotonic()] * is_refused
                if line == b"\r\n":
                    link.sendall(refusal if is_refused else self.reply(is_conditional=False))


class OnANetwork(unittest.TestCase):
    """The cases of one class share a network."""

    dir: Path
    cluster: dict[str, Any]

    @classmethod
    def setUpClass(cls) -> None:
        java()
        cls.dir = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.dir / "network.toml").write_text(NETWORK)
        up = subprocess.Popen(["keybraid", "up", "network.toml", "--dir", "net", "--log", "error"], cwd=cls.dir, stdout=subprocess.DEVNULL)
        cls.addClassCleanup(up.wait)
        cls.addClassCleanup(up.terminate)
        until((cls.dir / "net/cluster.json").exists)
        cls.cluster = json.loads((cls.dir / "net/cluster.json").read_text())

    def machines(self, node: str) -> list[dict[str, Any]]:
        first = self.cluster["nodes"][node]
        return [first, first["standby"]] if first.get("standby") else [first]

    def urls(self, node: str) -> str:
        return ",".join(machine["url"] for machine in self.machines(node))

    def active(self, node: str) -> dict[str, Any]:
        """Once its standby could take over."""

        def leads(machine: dict[str, Any]) -> bool:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(machine["monitor"] + "/metrics") as page:
                text = page.read()
                return b'role="active"} 1' in text and b"\nkeybraid_covered 1" in text

        return until(lambda: next(filter(leads, self.machines(node)), None))

    def pause(self, machine: dict[str, Any]) -> None:
        os.kill(machine["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, machine["pid"], signal.SIGCONT)

    def open(self, kind: str, app: str, url: str = "", deadline: float = PATIENCE, **files: Path | str) -> Driver:
        paths = {"ca": self.cluster["ca"], **self.cluster["apps"][app], **files}
        url = url or self.urls("east" if app == "bob" else "west")
        driver = Driver(kind, url, *(str(paths[name]) for name in ("ca", "cert", "key")), str(int(1000 * deadline)))
        self.addCleanup(driver.kill)
        return driver

    def relay(self, node: str, host: str = "127.0.0.1") -> Relay:
        relay = Relay(self.active(node)["url"], host)
        self.addCleanup(relay.close)
        return relay

    def openssl(self, words: str) -> None:
        subprocess.run(["openssl", *words.split()], cwd=self.dir, check=True, capture_output=True)
