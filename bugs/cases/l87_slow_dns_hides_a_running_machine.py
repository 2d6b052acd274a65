"""A machine that only the operator cannot reach is not taken for dead (docs/operations.md#how-a-machine-leaves)."""

import socket
import threading

from bugs.cases.s650_slow_look_up_outlasts_every_try import (
    FIRST,
    NAME,
    SECOND,
    serve_names,
)
from bugs.rig import KEYBRAID, Faults, bug, diamond, must, run
from bugs.rig.net import Net


@bug("L87", "fixed", seconds=40, root=True)
def with_the_first_of_two_name_servers_silent(control: bool) -> Faults:
    """Each look-up then takes as long as a question gets. The control has only the server that answers."""
    servers = {host: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for host in (FIRST, SECOND)}
    for host, server in servers.items():
        server.bind((host, 53))
    threading.Thread(target=serve_names, args=(servers[SECOND], "127.0.0.1"), daemon=True).start()
    with Net() as net:
        resolver = net.root / "resolv.conf"
        resolver.write_text(f"nameserver {SECOND}\n")
        must(run("mount", "--bind", resolver, "/etc/resolv.conf"))
        net.file.write_text(diamond().text(None))
        must(run(KEYBRAID, "bundle", net.file, "--dir", net.dir, "--hosts", NAME, "--link-hosts", NAME))
        net.install_all()
        net.wait_for_clean_status()
        if not control:
            resolver.write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n")
        if "which does not answer" in net.admin("replace", "east").stdout:
            yield "the running east was shut out, and its trail was not exported"
