"""Mock link devices."""

import base64
import json
import os
import socket
import ssl
import threading
import uuid
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from bugs.rig.certificates import Cert
from bugs.rig.client import Key
from bugs.rig.tools import now

Answer = tuple[int, dict[str, Any]]
HOST = "127.0.0.1"


class Devices:
    """Both ends of a pair of ETSI 014 devices, which make 256-bit keys at `kbps`. Subclasses give them habits."""

    capacity, per_request = 100_000, 128

    def __init__(self, kbps: float) -> None:
        self.kbps, self.lock, self.stored, self.filled_at = kbps, threading.Lock(), 0.0, now()
        self.waiting: dict[str, tuple[float, Key]] = {}
        """Keys that one end has served and the other has not, with when, by ID."""
        self.vendor = Cert("CN=vendor", is_ca=True)
        self.identity, self.sae = Cert("CN=device", self.vendor, address=HOST), Cert("CN=sae", self.vendor)
        self.ports = [self.listen(end) for end in (0, 1)]

    def table(self) -> dict[str, object]:
        """The link's `device` in a network file."""
        files = {"cert": str(self.sae.file), "key": str(self.sae.key_file)}
        ends = [
            {"url": f"https://{HOST}:{port}", "sae_id": str(end + 1)} | files for end, port in enumerate(self.ports)
        ]
        return {"ca": str(self.vendor.file), "ends": ends}

    def take(self, count: int) -> list[Key]:
        keys = [{"key_ID": str(uuid.uuid4()), "key": base64.b64encode(os.urandom(32)).decode()} for _ in range(count)]
        self.stored -= count
        self.waiting |= {key["key_ID"]: (now(), key) for key in keys}
        return keys

    def status(self, end: int) -> Answer:
        names = {"source_KME_ID": "1", "target_KME_ID": "2", "master_SAE_ID": "1", "slave_SAE_ID": "2"}
        sizes = {"key_size": 256, "max_key_size": 256, "min_key_size": 256, "max_key_per_request": self.per_request}
        counts = {"stored_key_count": int(self.stored), "max_key_count": self.capacity, "max_SAE_ID_count": 0}
        return 200, {**names, **sizes, **counts}

    def enc_keys(self, number: int) -> Answer:
        if number > self.per_request:
            return 400, {"message": "too many keys"}
        return (503, {"message": "not enough key"}) if number > self.stored else (200, {"keys": self.take(number)})

    def dec_keys(self, wanted: list[str]) -> Answer:
        if len(wanted) > self.per_request:
            return 400, {"message": "too many keys"}
        if any(id not in self.waiting for id in wanted):
            return 400, {"message": "one or more keys specified are not found on KME"}
        return 200, {"keys": [self.waiting.pop(id)[1] for id in wanted]}

    def answer(self, end: int, verb: str, query: dict[str, Any]) -> Answer | None:
        """`end` is 0 at the link's first node. None closes the connection."""
        with self.lock:
            then, self.filled_at = self.filled_at, now()
            self.stored = min(self.capacity, self.stored + (self.filled_at - then) * self.kbps * 1000 / 256)
            if verb == "enc_keys":
                return self.enc_keys(int(query.get("number", 1)))
            if verb == "dec_keys":
                return self.dec_keys([key["key_ID"] for key in query.get("key_IDs", [query])])
            return self.status(end)

    def listen(self, end: int) -> int:
        devices, tls = self, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.identity.file, self.identity.key_file)

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self) -> None:
                url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
                query = dict(parse_qsl(url.query)) | json.loads(body or "{}")
                if answer := devices.answer(end, url.path.rpartition("/")[2], query):
                    text = json.dumps(answer[1])
                    head = f"HTTP/1.1 {answer[0]} X\r\nContent-Type: application/json\r\nContent-Length: {len(text)}"
                    self.wfile.write(f"{head}\r\n\r\n{text}".encode())
                else:
                    self.close_connection = True

            do_POST = do_GET

        class Server(ThreadingHTTPServer):
            def finish_request(self, link: socket.socket | tuple[bytes, socket.socket], peer: Any) -> None:
                assert isinstance(link, socket.socket)
                with suppress(OSError), tls.wrap_socket(link, server_side=True) as secured:
                    Handler(secured, peer, self)

        server = Server((HOST, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return server.server_port
