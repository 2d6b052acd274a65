"""What a CRL has revoked stays revoked, even if the change that brought it loses a race (docs/certificates.md).

One operator installs a CRL while b and c are down. Another, who has missed that, drains a node while a is down, and pulls.
"""

import shutil
import time

from bugs.rig import Faults, bug, ring, stage, up
from bugs.rig.certificates import Cert


@bug("A3", "open", "gets ok", seconds=20)
def undone_by_pull() -> Faults:
    with up(ring(a=["alice", "carol"], b=["bob"], c=[])) as net:
        desks = Cert("CN=desks", is_ca=True)
        leaked = Cert("CN=alice", desks)
        thief, alice = net.caller("alice", tls=net.tls(leaked.file, leaked.key_file)), net.caller("alice")
        net.must("trust-ca", desks.file)
        thief.issue("bob")
        first, second = net.root / "first", net.root / "second"
        for copy in first, second:
            shutil.copytree(net.dir, copy, ignore=shutil.ignore_patterns("data", "cluster.json"))

        net.stop("b", "c")
        stage(net.admin("trust-ca", desks.with_crl(leaked), "--yes", dir=first).returncode == 1, "the first change")
        stage(thief.call("bob", "enc_keys").outcome in ("401", "no answer"), "the CRL did not come into force")
        net.stop("a")
        net.start("b", "c")
        time.sleep(3)
        stage(net.admin("drain", "c", dir=second).returncode == 1, "the second change")
        net.start("a")
        time.sleep(4)
        net.must("pull", dir=second)
        alice.insist("bob", "enc_keys")
        if (outcome := thief.call("bob", "enc_keys").outcome) not in ("401", "no answer"):
            yield f"the revoked certificate gets {outcome}"
