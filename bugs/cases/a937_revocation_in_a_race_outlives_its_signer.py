"""A revocation that is made during a race holds for good (docs/operations.md).

An operator revokes Carol during a race, and that operator's certificate then expires. Another runs `pull`, and later replaces
Carol's machine. In the control the certificate lasts.
"""

import shutil
import time

from bugs.cases.a934_revocation_from_a_stale_directory import race
from bugs.rig import Faults, bug, deploy, ring, stage
from bugs.rig.operators import lasting


@bug("A937", "fixed", seconds=35)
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


@bug("A937", "fixed", seconds=25)
def after_the_race_was_settled_without_it(control: bool) -> Faults:
    """Only east has the revocation, and is down during the `pull`."""
    with deploy(ring(west=["alice"], north=[], east=["bob", "carol"], south=[], fifth=[])) as net:
        second, cert = race(net, "cap", "alice", 100_000), net.dir / "operator.pem"
        rest = [name for name in net.nodes if name != "east"]
        net.stop(*rest)
        shutil.copy(lasting(86_400 if control else 6, cert, net.dir / "authority.key"), cert)
        stage("In force on 1 of 5" in net.admin("revoke", "alice").stdout, "east has revoked alice")
        net.stop("east")
        net.start(*rest)
        net.settle(*rest)
        stage(net.admin("pull", "--force", dir=second).returncode == 1, "the race is settled")
        time.sleep(7)
        net.start("east")
        net.settle()
        if net.admin("sync", dir=second).returncode:
            net.must("pull", "--revoked-operator", "keep", dir=second)
        if (outcome := net.caller("alice").insist("bob", "status").outcome) != "401":
            yield f"a command exited with 0, and the revoked alice gets {outcome}"
