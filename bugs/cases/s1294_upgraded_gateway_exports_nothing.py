"""Applications are served while machines are upgraded one at a time (docs/runbooks.md).

CI has no release 0.3.0. So the master's node moves to another port, and a stand-in at its address refuses the gateway's
errands about an outward pair, as that release does. In the control, both machines only restart.
"""

import json
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from bugs.rig import Faults, bug, rekey, within
from bugs.rig.gateways import joined
from bugs.rig.machine import Machine

REFUSAL = json.dumps({"Err": {"Forbidden": '"east" may not ask that about this pair'}})


class Refuser(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        errand = self.rfile.read(int(self.headers["Content-Length"]))
        status = "400 Bad Request" if b'"Bind"' in errand else "200 OK"
        self.wfile.write(f"HTTP/1.1 {status}\r\nContent-Length: {len(REFUSAL)}\r\n\r\n{REFUSAL}".encode())


def refuse_errands_to(machine: Machine) -> None:
    host, port = machine.address()
    text = machine.config.read_text()
    machine.config.write_text(text.replace(f'api_listen = "{host}:{port}"', f'api_listen = "{host}:9014"'))
    server, tls = ThreadingHTTPServer((host, port), Refuser), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(machine.folder / "node.pem", machine.folder / "node.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()


@bug("S1294", "fixed", seconds=25)
def while_the_masters_node_is_not_upgraded(control: bool) -> Faults:
    with joined() as (ours, theirs):
        ours.stop("east", "west")
        if not control:
            refuse_errands_to(ours["west"])
        ours.start("east", "west")
        ours.settle()
        alice, zoe = ours.client("alice"), theirs.client("zoe")
        if not within(20, lambda: rekey(alice, zoe) == "ok"):
            yield f"no key crossed for 20 s: {rekey(alice, zoe)}"
