"""While a revocation crosses a healed cut, a pair that it does not name is served."""

from bugs.rig import Background, Faults, bug, bundle, ring, stage, tally, wait_for
from bugs.rig.certificates import large_crl
from bugs.rig.lines import HALF_A_MEGABIT, Lines
from bugs.rig.operators import operators_ways, reach_only


@bug("P2455", "by-timing", "catching_up", seconds=30)
def whose_other_node_is_down(control: bool) -> Faults:
    """Carol asks for a key from Dora, whose node has died. In the control nothing is revoked."""
    with bundle(ring(a=[], b=[], c=["carol"], d=["dora"], e=[])) as net:
        lines, ways = Lines(net), operators_ways(net)
        net.install_all()
        dora, carol = net.caller("dora"), net.client("carol", "c")
        keys = [key for _ in range(4) for key in dora.issue("carol", number=128)]
        net.kill("d")
        reach_only(ways, "a", "b", "e")
        lines.set("c", is_cut=True)
        stage(carol.collect("dora", [keys.pop(0)]) == "ok", "she is served in the cut")
        if not control:
            stage(net.admin("trust-ca", large_crl()).returncode == 1, "her node lacks a long list of revocations")
        with Background(20, lambda: carol.collect("dora", [keys.pop(0)], seconds=0)) as load:
            lines.set("c", bytes_per_s=HALF_A_MEGABIT)
            wait_for("160 calls", lambda: len(load.calls) > 160 or tally(load.calls).keys() & {"catching_up"})
        lines.set("c")
        if refused := [call for call in load.calls if call.outcome == "catching_up"]:
            yield f"she got catching_up in {len(refused)} calls"
