"""A disk that is quick enough for a node must be quick enough for its gateway."""

from bugs.rig import Faults, bug, now
from bugs.rig.gateways import joined

SYNC_MS = 60


@bug("P530", "open", "no first call was served in time", seconds=15)
def a_master_with_tokens(control: bool) -> Faults:
    with joined() as (ours, theirs):
        alice = ours.client("alice")
        for machine in [*ours.machines.values(), *theirs.machines.values()]:
            machine.delay_syncs(0 if control else SYNC_MS)
        outcomes = set()
        for token in range(5):
            alice.token, asked = token, now()
            outcome = alice.call("zoe", "enc_keys").outcome
            outcomes.add(outcome if now() - asked < 0.2 else "late")
        if "ok" not in outcomes:
            yield f"no first call was served in time: {sorted(outcomes)}"
