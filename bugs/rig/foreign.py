"""A mock of another operator's key manager, which speaks ETSI GS QKD 020 with the gateway `east`."""

import base64
import json
import os
import socket
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import Any

from bugs.case import Unstaged
from bugs.rig.certificates import Cert
from bugs.rig.client import NO_ANSWER, Key, Reply
from bugs.rig.net import BASE_PORT, Net
from bugs.rig.shapes import Shape
from bugs.rig.tools import must, wait_for, within

PORT = 9020
Body = dict[str, Any]


def foreign(name: str, *peers: str) -> dict[str, object]:
    return {"name": name, "behind": "abroad", "peers": peers}


ZOE = foreign("zoe", "alice")


def new_keys(count: int = 1) -> list[Key]:
    return [{"key_ID": str(uuid.uuid4()), "key": base64.b64encode(os.urandom(32)).decode()} for _ in range(count)]


def relayed(call: Body) -> Body:
    """The acknowledgement of a call's keys."""
    names = {name: call[name] for name in ("initiator_sae_id", "target_sae_ids")}
    return names | {"ack_status": "relayed", "key_id_container": [{"key_id": key["key_id"]} for key in call["keys"]]}


def said(reply: Reply) -> str:
    """The statuses that it acknowledges, or else all of it."""
    return ", ".join(ack["ack_status"] for ack in reply.body) if reply.status == 200 else f"{reply.status} {reply.body}"


def write_bundles(net: Net, shape: Shape) -> None:
    net.file.write_text(shape.text(net.new_host))
    must(net.run("bundle", net.file, "--base-port", BASE_PORT, "--link-hosts", net.new_host()))


def addresses(net: Net, gateway: str = "east") -> dict[str, str]:
    """Where each of its machines listens for the peer."""
    return {it.name: f"{net.add(it.name, it).address()[0]}:{PORT}" for it in sorted(net.dir.glob(f"nodes/{gateway}*"))}


def name_the_peer(net: Net, own: dict[str, str], settings: str) -> None:
    for name, address in own.items():
        head = f"[[peer]]\nname = 'abroad'\nlisten = '{address}'\nown_url = 'https://{address}'\n"
        (net[name].folder / "gateway.toml").write_text(head + settings)


class KeyManager:
    """Make it before the bundles are installed."""

    def __init__(self, net: Net, settings: str = "", gateway: str = "east") -> None:
        ca, self.host = Cert("CN=abroad", is_ca=True), net.new_host()
        self.net, self.cert = net, Cert("CN=kms", ca, address=self.host)
        self.tls = net.tls(self.cert.file, self.cert.key_file)
        self.on_keys: Callable[[Body], list[Body] | None] = lambda call: [relayed(call)]
        """Its acknowledgements, or None for 202."""
        self.delay_s = 0.0
        own = f"urls = ['https://{self.host}:{PORT}']\nca = '{ca.file}'\nidentities = ['kms']\n"
        name_the_peer(net, addresses(net, gateway), own + settings)
        self.listen()

    def post(self, path: str, body: object, at: str = "east") -> Reply:
        link = HTTPSConnection(self.net[at].address()[0], PORT, timeout=15, context=self.tls)
        with closing(link), suppress(OSError):
            link.request("POST", f"/kmapi/v1/{path}", json.dumps(body))
            reply = link.getresponse()
            return Reply(reply.status, json.loads(reply.read() or "null"))
        return Reply(NO_ANSWER)

    def call(self, path: str, at: str = "east", **body: object) -> Reply:
        return self.post(path, {"initiator_sae_id": "zoe", "target_sae_ids": ["alice"], **body}, at)

    def send(self, keys: Sequence[Key], slave: str = "alice", at: str = "east", master: str = "zoe") -> str:
        values = [{"key_id": key["key_ID"], "value": key["key"]} for key in keys]
        return said(self.call("ext_keys", at, keys=values, initiator_sae_id=master, target_sae_ids=[slave]))

    def relay(self, keys: list[Key]) -> list[Key]:
        if not within(30, lambda: self.send(keys) == "relayed"):
            raise Unstaged(f"waited 30 s for `relayed`, and then got {self.send(keys)}")
        return keys

    def listen(self) -> None:
        manager, tls = self, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.cert.file, self.cert.key_file)

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_POST(self) -> None:
                call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                acks = manager.on_keys(call) if self.path.endswith("/ext_keys") else None
                time.sleep(manager.delay_s)
                status, text = (200, json.dumps(acks)) if acks else (202, "")
                self.wfile.write(f"HTTP/1.1 {status} X\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())

        class Server(ThreadingTCPServer):
            daemon_threads = allow_reuse_address = True

            def finish_request(self, link: socket.socket | tuple[bytes, socket.socket], peer: Any) -> None:
                assert isinstance(link, socket.socket)
                with suppress(OSError), tls.wrap_socket(link, server_side=True) as secured:
                    Handler(secured, peer, self)

        threading.Thread(target=Server((self.host, PORT), Handler).serve_forever, daemon=True).start()


@contextmanager
def beside_a_peer(shape: Shape) -> Iterator[tuple[Net, KeyManager]]:
    """The network is not yet started."""
    with Net(shim=True) as net:
        write_bundles(net, shape)
        yield net, KeyManager(net)


def wait_for_books(net: Net) -> None:
    wait_for("the books", lambda: not any(net[name].total("gateway_pairs_catching_up") for name in net.nodes))
