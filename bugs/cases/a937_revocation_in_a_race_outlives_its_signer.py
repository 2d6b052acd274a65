"""A revocation that is made during a race holds for good (docs/operations.md).

An operator revokes Carol during a race, and that operator's certificate then expires. Another runs `pull`, and later replaces
Carol's machine. In the control the certificate lasts.
"""

import shutil
import time

from bugs.cases.a934_revocation_from_a_stale_directory import race
from bugs.rig import Faults, bug, deploy, ring, stage
from bugs.rig.operators import lasting


@bug("A937", "open", "the revoked carol gets keys again", seconds=35)
def then_a_machine_is_replaced(control: bool) -> Faults:
    with deploy(ring(west=["alice"], north=[], east=["bob", "carol"], south=[])) as net:
        second, carol, cert = race(net, "cap", "alice", 100_000), net.caller("carol"), net.dir / "operator.pem"
        shutil.copy(lasting(86_400 if control else 6, cert, net.dir / "authority.key"), cert)
        net.admin("revoke", "carol")
        stage(carol.insist("bob", "enc_keys").status == 401, "carol is revoked")
        time.sleep(7)
        net.dir = second
        if net.admin("pull").returncode == 2:
            net.must("pull", "--revoked-operator", "keep")
        net.must("replace", "east")
        net.install("east")
        net.settle()
        synced = net.admin("sync").returncode
        time.sleep(3)
        if (outcome := carol.insist("bob", "enc_keys").outcome) == "ok":
            yield f"the revoked carol gets keys again, and sync exits with {synced}"
        else:
            stage(outcome == "401", f"carol got {outcome}")
