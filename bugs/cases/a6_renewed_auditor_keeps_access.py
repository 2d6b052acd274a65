"""Giving its auditor.pem to `revoke-cert` ends an auditor's access (docs/certificates.md), even after a `renew`."""

from bugs.rig import Faults, bug, ring, up


@bug("A6", "open", "still reads", seconds=4)
def with_the_earlier_certificate() -> Faults:
    with up(ring(a=["alice"], b=["bob"], c=[])) as net:
        net.must("add-auditor", "eve")
        eve = net.caller("eve", "a", net.identity("auditors/eve/auditor"))
        net.must("renew")
        net.must("revoke-cert", net.dir / "auditors/eve/auditor.pem")
        if eve.ask("POST", "/admin/v1/audit").status == 200:
            yield "eve still reads the trail"
