"""A master whose pair's quota is full at another Keybraid gets `quota` (docs/gateways.md#what-applications-see)."""

from bugs.rig import Faults, bug, stage, wait_for
from bugs.rig.gateways import joined


@bug("P3096", "open", "peer_unreachable", seconds=25)
def after_sixteen_refusals(control: bool) -> Faults:
    """The control stops short of sixteen."""
    with joined() as (ours, theirs):
        theirs.set_limits(*theirs.nodes, quota_keys=8)
        alice = ours.client("alice")
        wait_for("a full quota", lambda: alice.call("zoe", "enc_keys").outcome == "quota")
        outcomes = [alice.call("zoe", "enc_keys").outcome for _ in range(10 if control else 60)]
        stage("quota" in outcomes, outcomes)
        if (count := outcomes.count("peer_unreachable")) > len(outcomes) / 3:
            yield f"{count} of {len(outcomes)} calls got peer_unreachable from a healthy peer whose quota is full"
