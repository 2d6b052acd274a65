"""Revoking a CA shuts out only those beneath it (docs/certificates.md)."""

from bugs.rig import Faults, bug, deploy, ring, scratch, stage
from bugs.rig.certificates import Cert


@bug("S964", "fixed", seconds=15)
def a_chain_lacks_a_link(control: bool) -> Faults:
    """The file has an issuing CA and the root. The control also has the CA between them."""
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        root = Cert("CN=root", is_ca=True)
        middle = Cert("CN=middle", root, is_ca=True)
        issuing, bob, file = Cert("CN=issuing", middle, is_ca=True), Cert("CN=bob", root), scratch() / "chain.pem"
        net.must("trust-ca", root.file)

        def is_served() -> bool:
            keys = net.caller("alice").issue("bob")
            return net.caller("bob", tls=net.tls(bob.file, bob.key_file)).collect("alice", keys, 2) == "ok"

        stage(is_served(), "Bob is served")
        file.write_bytes(b"".join(ca.file.read_bytes() for ca in ([issuing, middle, root] if control else [issuing, root])))
        net.admin("revoke-cert", file)
        if not is_served():
            yield "the root was revoked too, and Bob, who is not beneath the issuing CA, is shut out"
