"""A CA with name constraints certifies only SAE IDs within them (docs/certificates.md)."""

from bugs.cases.a703_renewed_ca_keeps_its_old_freedom import constrained
from bugs.rig import Faults, bug, deploy, ring, scratch, stage
from bugs.rig.certificates import Cert


@bug("A945", "fixed", seconds=15)
def a_leaked_chain_has_an_earlier_root(control: bool) -> Faults:
    """Only the root's constrained certificate is given to `trust-ca`. In the control, the leaked file has that one too."""
    with deploy(ring(west=["alice"], east=["desk.a.example", "desk.b.example"], north=[])) as net:
        root, alice, file = Cert("CN=member A", is_ca=True), net.caller("alice"), scratch() / "chain.pem"
        issuing, narrow = Cert("CN=desks", root, is_ca=True), constrained(root, "a.example")
        file.write_bytes(issuing.file.read_bytes() + narrow.read_bytes())
        net.must("trust-ca", file)

        def collects(name: str) -> bool:
            cert = Cert(f"CN={name}", issuing)
            return net.caller(name, tls=net.tls(cert.file, cert.key_file)).collect("alice", alice.issue(name), 2) == "ok"

        stage(collects("desk.a.example") and not collects("desk.b.example"), "A is kept to its own desks")
        leaked = Cert("CN=desk.a.example", issuing).file, issuing.file, narrow if control else root.file
        file.write_bytes(b"".join(part.read_bytes() for part in leaked))
        net.must("revoke-cert", file)
        if collects("desk.b.example"):
            yield "after `revoke-cert`, a certificate from A's CA has collected the key of desk.b.example"
