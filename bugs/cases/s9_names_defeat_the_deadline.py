"""The Rust client, and so `keybraid key`, must keep to its deadline when the URL has a name."""

import socket

from bugs.rig import Faults, bug, deploy, must, now, run, small
from bugs.rig.tools import Done


@bug("S9", "open", "silent first address", "silent name server", seconds=30, root=True)
def silent_addresses() -> Faults:
    with deploy(small(60), "--standbys", hosts=2) as net:
        net.must("set-balancer", "west", "kms.test")
        (host, port), silent = net["west"].address(), net.new_host()
        for name, text in ("hosts", ""), ("resolv.conf", f"nameserver {silent}\n"):
            (net.root / name).write_text(text)
            must(run("mount", "--bind", net.root / name, f"/etc/{name}"))

        def key(addresses: list[str], timeout: int) -> Done:
            (net.root / "hosts").write_text("".join(f"{address} kms.test\n" for address in addresses))
            return net.key("alice", f"https://kms.test:{port}", "--timeout", timeout, "new", "bob")

        must(key([host], 5))
        must(key([silent, host], 5))
        # A listener whose queue is full drops every further SYN.
        with socket.create_server((silent, port), backlog=0), socket.create_connection((silent, port)):
            if (done := key([silent, host], 10)).returncode:
                yield f"with a silent first address, the second is never tried: {done.stderr.strip()}"
        with socket.socket(type=socket.SOCK_DGRAM) as name_server:
            name_server.bind((silent, 53))
            began = now()
            key([], 1)
            if now() > began + 2.5:
                yield f"with a silent name server, a timeout of 1 s took {now() - began:.1f} s"
