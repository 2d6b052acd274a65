"""A covered gateway can lose either machine. In the control that machine is killed, so calls to it fail at once."""

import signal

from bugs.rig import Faults, bug, now, wait_for
from bugs.rig.gateways import joined


@bug("P4261", "open", "got no keys for", seconds=30)
def while_the_peers_first_machine_is_paused(control: bool) -> Faults:
    """Calls may go first to either machine, so each is paused in turn. A stall only lengthens the wait."""
    with joined(our_standbys=["east"]) as (ours, theirs):
        zoe = theirs.client("zoe")

        def is_served() -> bool:
            """Several times, since a few keys may be ready from refused calls."""
            return all(zoe.call("alice", "enc_keys", {}).outcome == "ok" for _ in range(10))

        for machine in ["east"] if control else ["east", "east.standby"]:
            ours.settle("east", "east.standby")
            wait_for("keys in health", is_served)
            began = now()
            ours.signal(signal.SIGKILL if control else signal.SIGSTOP, machine)
            wait_for("keys from the other machine", is_served)
            if (waited := now() - began) > 1.5:
                yield f"Zoe got no keys for {waited:.1f} s"
                return
            if not control:
                ours.signal(signal.SIGCONT, machine)
