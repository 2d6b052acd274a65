"""One peer's connections leave room at a proxy for another's."""

import socket
from contextlib import ExitStack

from bugs.rig import KEYBRAID, Faults, Net, bug, diamond, stage, up, wait_for

TARGET, LISTEN, ACCEPTS = 7432, 7500, {"alice": 7433, "carol": 7434}
# The log then says that 52 connections fit.
FILES = 256


def start_proxy(net: Net, app: str, node: str, entries: str) -> None:
    file = net.dir / f"{app}-proxy.toml"
    file.write_text(f"url = '{net.urls(node)}'\nca = 'ca.pem'\ncert = 'apps/{app}.pem'\nkey = 'apps/{app}.key'\n{entries}")
    limit = ["prlimit", f"--nofile={FILES}"] if app == "bob" else []
    net.spawn(app, *limit, KEYBRAID, "proxy", "--config", file)


@bug("S1980", "fixed", seconds=20, programs=["prlimit"])
def with_idle_connections(control: bool) -> Faults:
    """In the control Alice opens only one."""
    with up(diamond(west=list(ACCEPTS))) as net, ExitStack() as sockets:
        host = net.new_host()
        target = sockets.enter_context(socket.create_server((host, TARGET)))
        target.settimeout(0.1)
        inbound = f"service = 'db'\npeers = {list(ACCEPTS)}\ntarget = '{host}:{TARGET}'"
        start_proxy(net, "bob", "east", f"listen = '{host}:{LISTEN}'\n[[inbound]]\n{inbound}")
        for app, port in ACCEPTS.items():
            outbound = f"service = 'db'\naccept = '{host}:{port}'\npeer = 'bob'\nconnect = '{host}:{LISTEN}'"
            start_proxy(net, app, "west", f"[[outbound]]\n{outbound}")
        wait_for("keys for both", lambda: all("traffic passes" in net.log(app) for app in ACCEPTS))

        def has_arrived() -> bool:
            try:
                sockets.enter_context(target.accept()[0])
            except TimeoutError:
                return False
            return True

        def is_carried(app: str) -> bool:
            """It waits until the connection has reached the target, or has been refused for lack of room."""
            sockets.enter_context(socket.create_connection((host, ACCEPTS[app])))
            refusal = f"{app} to bob: refused a connection: the limit on open files"
            wait_for("an answer", lambda: refusal in net.log("bob") or has_arrived())
            return refusal not in net.log("bob")

        stage(is_carried("alice"), "Alice is served")
        if not control:
            stage(not all(is_carried("alice") for _ in range(FILES)), "Alice reaches the limit")
        if not is_carried("carol"):
            yield "Carol's first connection was refused"
