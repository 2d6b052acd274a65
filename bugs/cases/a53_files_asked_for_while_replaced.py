"""A starting node answers `catching_up` until a neighbour's later edition has arrived (docs/operations.md; A52).

An application is restricted while its node is down. The node starts, and asks for the edition's files while its neighbours,
whose syncs take 80 ms, are writing those of another change. In the control their disks are fast.
"""

import queue
import socket
import threading
import time
from contextlib import suppress

from bugs.rig import (
    Faults,
    Net,
    Shape,
    bug,
    bundle,
    links,
    must,
    now,
    run,
    stage,
)
from bugs.rig.certificates import large_crl

CROSSINGS_S = 0.7, 0.6, 0.8, 0.9, 1.0


class Lines:
    """Proxies at machines' addresses. They read at once, since a node hangs up on a window that stays shut for a second."""

    bytes_per_s = 1e9

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        held: queue.SimpleQueue[bytes] = queue.SimpleQueue()

        def read() -> None:
            with suppress(OSError):
                while data := source.recv(8192):
                    held.put(data)
            held.put(b"")

        threading.Thread(target=read, daemon=True).start()
        with suppress(OSError):
            while data := held.get():
                sink.sendall(data)
                time.sleep(len(data) / self.bytes_per_s)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def add(self, net: Net, name: str) -> None:
        (host, port), config = net[name].address("peer"), net[name].config
        old, new = (f'peer_listen = "{host}:{it}"' for it in (port, port + 500))
        for file in config, net.dir / "nodes" / name / "node.toml":
            file.write_text(file.read_text().replace(old, new))
        listener = socket.create_server((host, port))

        def accept() -> None:
            while True:
                near, _ = listener.accept()
                try:
                    far = socket.create_connection((host, port + 500))
                except OSError:
                    near.close()
                    continue
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()


@bug("A53", "fixed", "may not pair", seconds=40, root=True, programs=["cc"])
def files_are_asked_for_while_they_are_replaced(control: bool) -> Faults:
    with bundle(Shape({"a": ["alice", "amy"], "b": None, "d": ["bob"]}, links("a-b b-d d-a", 100))) as net:
        must(run("cc", "-shared", "-fPIC", "bugs/rig/shim.c", "-o", net.root / "shim.so"))
        net.env = {"LD_PRELOAD": str(net.root / "shim.so"), "FAULTS": str(net.root)}
        net.install_all()
        net.wait_for_clean_status()
        net.must("trust-ca", large_crl())
        lines, bob = Lines(), net.caller("bob")
        for name in "abd":
            net.stop(name)
            lines.add(net, name)
            net.start(name)
            net.settle()
        net.stop("d")
        # Only its application knows the new address.
        (host, port), config = net["d"].address(), net["d"].config
        config.write_text(config.read_text().replace(f'api_listen = "{host}:{port}"', f'api_listen = "{host}:{port + 500}"'))
        for name in "ab":
            net[name].delay_syncs(0 if control else 80)
        for turn, crossing_s in enumerate(CROSSINGS_S):
            allowed, barred = ("alice", "amy") if turn % 2 else ("amy", "alice")
            stage(net.admin("restrict", "bob", allowed).returncode == 1, "only that node lacks the change")
            lines.bytes_per_s = (net["d"].folder / "edition.json").stat().st_size / crossing_s
            time.sleep(1.2)
            net.start("d")
            change = threading.Thread(target=net.admin, args=["enrol", f"other{turn}", "--node", "a"])
            change.start()
            began, served = now(), []
            while (status := bob.call(barred, "enc_keys").status) != 401:
                stage(now() < began + 55, "its node hears of the change")
                if status == 200:
                    served.append(now() - began)
                time.sleep(0.05)
            change.join()
            if served:
                yield f"bob got {len(served)} keys for {barred}, with whom he may not pair, until {served[-1]:.1f} s"
                return
            lines.bytes_per_s = 1e9
            net.stop("d")
