"""A machine that comes back from a snapshot of all its files gives no key that its witnesses know to be revoked.

They admit it, but for a while their edition cannot come: its own connections fail, and it is too large for the others.
In the control it keeps its files.
"""

import socket
from contextlib import suppress

from bugs.rig import Faults, bug, bundle, diamond, within
from bugs.rig.certificates import large_crl
from bugs.rig.lines import Line, Lines


class WithoutEditions(Line):
    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        """A TLS hello names its protocol in the clear."""
        with suppress(OSError):
            if b"keybraid-catch-up" in source.recv(4096, socket.MSG_PEEK):
                source.shutdown(socket.SHUT_RDWR)
                sink.shutdown(socket.SHUT_RDWR)
            else:
                super().carry(source, sink)


@bug("A788", "fixed", seconds=20)
def before_their_edition_has_come(control: bool) -> Faults:
    with bundle(diamond(west=["alice", "carol"])) as net:
        lines = Lines(net)
        net.install_all()
        alice, carol, snapshot = net.caller("alice"), net.caller("carol"), net["west"].snapshot()
        net.must("trust-ca", large_crl())
        net.must("revoke-cert", net.dir / "apps/carol.pem")
        net.kill("west")
        if not control:
            net["west"].restore(snapshot)
        for line in lines.of("west"):
            line.__class__, line.bytes_per_s = WithoutEditions, 25_000
        net.start("west")
        if within(8, lambda: carol.call("alice", "enc_keys").status == 200):
            yield "the revoked certificate gets a key"
        if not control and (net["west"].is_ready() or "config-behind" not in net["west"].alarms()):
            yield "it does not say that it is behind"
        for line in lines.of("west"):
            line.__class__, line.bytes_per_s = Line, 1e9
        if (outcomes := [it.insist("bob", "enc_keys").outcome for it in (alice, carol)]) != ["ok", "401"]:
            yield f"once the edition can come, Alice and Carol get {outcomes}"
