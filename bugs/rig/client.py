"""A plain blocking ETSI 014 client."""

import json
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from bugs.case import stage
from bugs.rig.tools import now

Address = tuple[str, int]
Key = dict[str, str]
NO_ANSWER = 0


@dataclass(frozen=True)
class Reply:
    status: int
    body: Any = None

    @property
    def outcome(self) -> str:
        """`ok`, the reason for a refusal, another status, or `no answer`."""
        if self.status == 503:
            return str(self.body["details"][0]["keybraid_reason"])
        return {200: "ok", NO_ANSWER: "no answer"}.get(self.status, str(self.status))

    @property
    def keys(self) -> list[Key]:
        return list(self.body["keys"]) if self.status == 200 else []

    @property
    def marks(self) -> list[str]:
        return sorted(mark for mark, is_on in self.body.get("key_container_extension", {}).items() if is_on)


def ids(keys: Sequence[Key]) -> dict[str, object]:
    return {"key_IDs": [{"key_ID": key["key_ID"]} for key in keys]}


def key_path(other: str, verb: str) -> str:
    return f"/api/v1/keys/{quote(other, safe='')}/{verb}"


def request(method: str, path: str, body: object = None, headers: str = "") -> bytes:
    data = json.dumps(body or {}) if method == "POST" else ""
    return f"{method} {path} HTTP/1.1\r\nHost: k\r\n{headers}Content-Length: {len(data)}\r\n\r\n{data}".encode()


def content_length(head: bytes) -> int:
    return int(head.lower().split(b"content-length:")[1].split(b"\r")[0])


class Client:
    """Keeps one connection."""

    def __init__(self, app: str, address: Address, tls: ssl.SSLContext, timeout: float = 3) -> None:
        self.app, self.address, self.tls, self.timeout = app, address, tls, timeout
        self.token: object = None
        """If set, each request's Idempotency-Key."""
        self.link: ssl.SSLSocket | None = None

    def connect(self) -> ssl.SSLSocket:
        if not self.link:
            raw = socket.create_connection(self.address, self.timeout)
            raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.link = self.tls.wrap_socket(raw, server_hostname=self.address[0])
            self.reader = self.link.makefile("rb")
        return self.link

    def close(self) -> None:
        if self.link:
            self.reader.close()
            self.link.close()
        self.link = None

    def send(self, method: str, path: str, body: object = None) -> None:
        headers = "" if self.token is None else f"Idempotency-Key: {self.token}\r\n"
        self.connect().sendall(request(method, path, body, headers))

    def read(self) -> Reply:
        head = b"\r\n".join(iter(lambda: self.reader.readline().strip(), b""))
        if not head:
            raise ConnectionError("closed with no answer")
        if b"chunked" in head.lower():
            self.close()
            return Reply(int(head[9:12]))
        data = self.reader.read(content_length(head))
        if len(data) < content_length(head):
            raise ConnectionError("closed in mid-reply")
        return Reply(int(head[9:12]), json.loads(data) if b"application/json" in head.lower() else data)

    def ask(self, method: str, path: str, body: object = None) -> Reply:
        with suppress(OSError):
            self.send(method, path, body)
            return self.read()
        self.close()
        return Reply(NO_ANSWER)

    def call(self, other: str, verb: str, body: object = None) -> Reply:
        return self.ask("POST", key_path(other, verb), body)

    def insist(self, other: str, verb: str, body: object = None, seconds: float = 20) -> Reply:
        """Repeats a call for as long as the machine is down or says to try again."""
        until = now() + seconds
        while (reply := self.call(other, verb, body)).status in (NO_ANSWER, 503) and now() < until:
            time.sleep(0.05)
        return reply

    def issue(self, slave: str, **body: object) -> list[Key]:
        """Keys that the script cannot go on without."""
        reply = self.insist(slave, "enc_keys", body)
        stage(reply.status == 200, f"{self.app} asked for a key, and got {reply.outcome}")
        return reply.keys

    def collect(self, master: str, keys: Sequence[Key], seconds: float = 20) -> str:
        """The outcome, or `mismatch`."""
        reply = self.insist(master, "dec_keys", ids(keys), seconds)
        return "mismatch" if reply.status == 200 and reply.keys != list(keys) else reply.outcome


class Caller(Client):
    """Makes each call on a new connection, to each of some machines in turn. It shows that it has read a key."""

    def __init__(self, app: str, machines: Callable[[], list[Address]], tls: ssl.SSLContext, timeout: float) -> None:
        super().__init__(app, machines()[0], tls, timeout)
        self.machines = machines

    def ask(self, method: str, path: str, body: object = None) -> Reply:
        best = Reply(NO_ANSWER)
        for address in self.machines():
            self.address = address
            reply = super().ask(method, path, body)
            if reply.status == 200 and ("/dec_keys" in path or path.startswith("/key/")):
                super().ask("GET", "/")
            self.close()
            if reply.status not in (NO_ANSWER, 503):
                return reply
            best = reply if reply.status else best
        return best


def rekey(master: Client, slave: Client, **body: object) -> str:
    """One try at each call. Returns `ok`, or the first thing that went wrong."""
    issued = master.call(slave.app, "enc_keys", body)
    if issued.status != 200:
        return issued.outcome
    outcome = slave.collect(master.app, issued.keys, seconds=0)
    return outcome if outcome == "ok" else f"dec_keys {outcome}"
