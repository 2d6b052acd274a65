"""A CA with name constraints certifies only SAE IDs within them (docs/certificates.md), after an upgrade too.

Release 0.3.0's `trust-ca` stored a file's certificates in their order, and obeyed the first for a key. CI has no such release,
so these scripts add to `ca.pem` what it did for a file with the renewed certificate first. In the control that comes last.
"""

import time
from pathlib import Path

from bugs.cases.a703_renewed_ca_keeps_its_old_freedom import constrained
from bugs.rig import Faults, bug, deploy, ring, stage
from bugs.rig.certificates import Cert


def desk_b_collects(ca: Cert, old: Path, renewed: Path, control: bool) -> bool:
    with deploy(ring(west=["alice"], east=["desk.a.example", "desk.b.example"], north=[])) as net:
        with (net.dir / "ca.pem").open("a") as stored:
            stored.writelines(file.read_text() for file in ((old, renewed) if control else (renewed, old)))
        net.must("sync")

        def collects(name: str) -> bool:
            cert, keys = Cert(f"CN={name}", ca), net.caller("alice").issue(name)
            return net.caller(name, tls=net.tls(cert.file, cert.key_file)).collect("alice", keys, 3) == "ok"

        stage(collects("desk.a.example"), "A's own desk is served")
        return collects("desk.b.example")


@bug("A953", "fixed", seconds=10)
def narrowed_by_a_renewal(control: bool) -> Faults:
    ca = Cert("CN=member A", is_ca=True)
    if desk_b_collects(ca, ca.file, constrained(ca, "a.example"), control):
        yield "a certificate from A's constrained CA has collected the key of desk.b.example"


@bug("A953", "fixed", seconds=15)
def widened_by_a_renewal(control: bool) -> Faults:
    ca = Cert("CN=member A", is_ca=True)
    old = constrained(ca, "a.example")
    time.sleep(1.1)
    if not desk_b_collects(ca, old, constrained(ca, "example"), control):
        yield "desk.b.example is shut out, although its CA's renewed certificate allows it"
