"""A machine that was down catches up on revocations before it serves, during a race too (docs/operations.md).

East is down while an operator revokes 70 of its applications, with one command each. In the control there are 20.
"""

from bugs.cases.a934_revocation_from_a_stale_directory import race
from bugs.rig import Faults, bug, deploy, ring, stage, within


@bug("A935", "fixed", seconds=45)
def while_a_machine_is_down(control: bool) -> Faults:
    names = [f"app{number}" for number in range(20 if control else 70)]
    with deploy(ring(west=["alice"], north=[], east=["bob", *names], south=[])) as net:
        race(net, "cap", "alice", 100_000)
        net.stop("east")
        for name in names:
            stage("In force on 3 of 4" in net.admin("revoke", name).stdout, f"the other machines have revoked {name}")
        net.start("east")
        net.settle()

        def served() -> list[str]:
            return [name for name in names if net.caller(name).insist("bob", "enc_keys").status == 200]

        if not within(10, lambda: not served()):
            yield f"10 s after east is ready, {len(served())} revoked applications still get keys"
