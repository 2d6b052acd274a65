"""Revoking a CA shuts out only those beneath it (docs/certificates.md)."""

from pathlib import Path

from bugs.rig import Faults, bug, deploy, ring, scratch, stage
from bugs.rig.certificates import Cert


def joined(*cas: Cert) -> Path:
    file = scratch() / "chain.pem"
    file.write_bytes(b"".join(ca.file.read_bytes() for ca in cas))
    return file


@bug("S946", "fixed", seconds=15)
def its_chain_lacks_a_link(control: bool) -> Faults:
    """The file has a trusted CA and its root. The control also has the CA between them."""
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        root = Cert("CN=root", is_ca=True)
        middle = Cert("CN=middle", root, is_ca=True)
        old, new = (Cert(f"CN={name} desks", middle, is_ca=True) for name in ("old", "new"))
        bob = Cert("CN=bob", new)
        for ca in old, new:
            net.must("trust-ca", joined(ca, middle, root))

        def is_served() -> bool:
            keys = net.caller("alice").issue("bob")
            return net.caller("bob", tls=net.tls(bob.file, bob.key_file)).collect("alice", keys, 2) == "ok"

        stage(is_served(), "Bob is served")
        net.admin("revoke-cert", joined(old, middle, root) if control else joined(old, root))
        if not is_served():
            yield "the root was revoked too, and Bob, who is beneath another CA, is shut out"
