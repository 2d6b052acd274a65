"""An earlier `keybraid admin` will not rewrite a signed file that has members it does not know (docs/operations.md).

A CA is trusted for applications only, and Carol is restricted. The earlier release must refuse, or keep both limits.
"""

from bugs.releases import release
from bugs.rig import Faults, bug, deploy, run, small, stage
from bugs.rig.certificates import NEW_KEY, OpensslCa


@bug("A7", "open", "certifies operators", "lifted", seconds=7, programs=["openssl"], releases=["7c3bf81"])
def by_trusting_another() -> Faults:
    desks, other = OpensslCa("desks"), OpensslCa("other")
    desks.openssl(
        f"req {NEW_KEY} -subj /OU=keybraid-operator/CN=x -addext extendedKeyUsage=clientAuth -keyout x.key -out x.csr"
    )
    with deploy(small(60, ["alice", "carol"]), hosts=2) as net:
        impostor = net.caller("x", "west", net.tls(desks.sign(desks.folder / "x.csr"), desks.folder / "x.key"))
        net.must("trust-ca", desks.file)
        stage(impostor.ask("GET", "/admin/v1/configuration").status != 200, "the CA certified operators from the start")
        net.must("restrict", "carol", "alice")
        run(release("7c3bf81"), "admin", "--dir", net.dir, "trust-ca", other.file)
        if impostor.ask("GET", "/admin/v1/configuration").status == 200:
            yield "the CA that was trusted for applications now certifies operators"
        net.admin("apply", net.file)
        if net.caller("carol").call("bob", "enc_keys").status != 401:
            yield "`apply` lifted carol's restriction"
