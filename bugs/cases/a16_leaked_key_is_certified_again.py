"""After `revoke` and `enrol`, a name's earlier certificates and keys stay dead (docs/operations.md).

Bob's own key leaks. `keybraid request` then finds that key and uses it, unless he deletes it, as in the control.
"""

import shutil
from pathlib import Path

from bugs.rig import Faults, bug, deploy, keybraid, must, sites, stage
from bugs.rig.tools import Done


@bug("A16", "open", "`sign`", "`install-cert`", seconds=7)
def by_sign_and_install_cert(control: bool) -> Faults:
    with deploy(sites()) as net:
        key, leaked, csr = net.root / "bob.key", net.root / "leaked.key", net.root / "bob.csr"
        first, second = net.root / "first.pem", net.root / "second.pem"

        def certify(out: Path) -> Done:
            csr.write_text(keybraid("request", "bob", "--key", key).stdout)
            return net.admin("sign", csr, "--out", out)

        def thief_gets(certificate: Path) -> str:
            try:
                tls = net.tls(certificate, leaked)
            except OSError:
                return "no certificate for the key"
            return net.caller("bob", tls=tls).collect("alice", net.caller("alice").issue("bob"), seconds=10)

        must(certify(first))
        shutil.copy(key, leaked)
        stage(thief_gets(first) == "ok", "the leaked key did not work")
        net.must("revoke", "bob")
        net.must("enrol", "bob", "--node", "east")
        stage(thief_gets(first) == "401", "the revocation did not hold at first")
        if control:
            key.unlink()
        certify(second)
        if thief_gets(second) == "ok":
            yield "`sign` certified the leaked key, whose holder collects bob's keys"
        if not control and net.admin("install-cert", first).returncode == 0 and thief_gets(first) == "ok":
            yield "`install-cert` brought the revoked certificate back"
