"""P2628: a certificate is revoked while one machine's token is away."""

import time

from bugs.rig import (
    Background,
    Faults,
    bug,
    deploy,
    now,
    rekey,
    scratch,
    small,
    stage,
    tally,
)
from bugs.rig.hsm import Hsm


@bug("P2628", "open", "rekeys over open connections fail", seconds=65, programs=["softhsm2-util"])
def revoked_meanwhile(control: bool) -> Faults:
    """The control revokes the same bystander by name, which is a change too."""
    hsm, orders = Hsm(), scratch()
    with deploy(small(east=["bob", "bea"])) as net:
        # So that the token hangs for east alone.
        net.stop("east")
        net["east"].env = {"HSM": str(orders)}
        net.start("east")
        net.settle()
        hsm.adopt(net, "east")
        # A default reserve only lasts longer.
        net.set_limits(*net.nodes, reserve_s=5)
        alice, bob = net.client("alice"), net.client("bob")
        stage(bob.collect("alice", alice.issue("bob")) == "ok", "no first rekey")
        time.sleep(5)

        # A third of what the links give.
        with Background(10, lambda: rekey(alice, bob, number=8)) as load:
            time.sleep(2)
            (orders / "hang").touch()
            time.sleep(3)
            net.admin(*("revoke", "bea") if control else ("revoke-cert", net.dir / "apps/bea.pem"))
            time.sleep(5)
            drawn = net["east"].total("link_intake_bytes_total")
            time.sleep(30)
            start = now()
            time.sleep(5)
            drawn, calls, alarms = net["east"].total("link_intake_bytes_total") - drawn, load.since(start), net["east"].alarms()
        (orders / "hang").unlink()
        if 5 * sum(call.outcome != "ok" for call in calls) > len(calls):
            yield f"rekeys over open connections fail: {tally(calls)}. In 35 s east drew {drawn:.0f} bytes. Alarms: {alarms}"
