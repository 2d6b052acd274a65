"""A pair's IDs must rise across a gateway, even if one of the master's machines has a second copy."""

import signal
import time

from bugs.rig import Faults, bug, stage
from bugs.rig.gateways import joined

SYNC_MS, LONGEST_CROSSING_S = 60, 2


@bug("W531", "fixed", seconds=15)
def after_a_slow_crossing(control: bool) -> Faults:
    with joined(["west"]) as (ours, theirs):

        def delay_peer(ms: int) -> None:
            for machine in theirs.machines.values():
                machine.delay_syncs(ms)

        active, other = sorted(ours.machines_of("west"), key=lambda name: not ours[name].is_active())
        if not control:
            original, other = other, ours.copy(other)
            ours.signal(signal.SIGSTOP, original)
            ours.start(other)
            ours.settle(other)
            ours.signal(signal.SIGCONT, original)
        alice = ours.client("alice", active)
        alice.issue("zoe")
        delay_peer(SYNC_MS)
        stage(alice.call("zoe", "enc_keys").outcome == "peer_unreachable", "no call left its key")
        time.sleep(LONGEST_CROSSING_S)
        delay_peer(0)
        [earlier] = ours.client("alice", other).issue("zoe")
        delay_peer(SYNC_MS)
        while_slow = alice.insist("zoe", "enc_keys", None, LONGEST_CROSSING_S).keys
        delay_peer(0)
        ids = [key["key_ID"] for key in [earlier, *while_slow, *alice.issue("zoe")]]
        if ids != sorted(ids):
            yield f"an ID fell: {ids}"
