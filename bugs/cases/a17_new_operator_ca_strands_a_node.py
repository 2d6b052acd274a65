"""A node that was down catches up before it serves, and `sync` sends whatever it lacks (docs/operations.md).

While east is down, the operator moves to a certificate of the company's CA, and revokes Carol. In the control east
goes down only after `trust-ca`.
"""

import time

from bugs.rig import Faults, bug, deploy, keybraid, must, sites, stage
from bugs.rig.certificates import OpensslCa


@bug("A17", "open", "cannot reach east", "gives keys to carol", seconds=20, programs=["openssl"])
def a_node_that_was_down(control: bool) -> Faults:
    with deploy(sites(east=["bob", "carol"])) as net:
        company, key, csr, carol = OpensslCa("corp"), net.root / "olga.key", net.root / "olga.csr", net.caller("carol")
        csr.write_text(must(keybraid("request", "olga", "--role", "operator", "--key", key)).stdout)
        if not control:
            net.stop("east")
        stage(net.admin("trust-ca", company.file, "--role", "operator").returncode != 2, "`trust-ca` was refused")
        net.stop("east")
        net.admin("install-cert", company.sign(csr), "--key", key)
        stage(net.admin("revoke", "carol").returncode == 1, "`revoke` did not leave east to be reached")
        net.start("east")
        time.sleep(5)
        if net.admin("sync").returncode:
            yield "`sync` cannot reach east"
        time.sleep(5)
        if carol.call("bob", "enc_keys").keys:
            yield "10 s after it came back, east gives keys to carol"
