"""`quota` means that the pair would have over `quota_keys` uncollected keys (docs/api.md)."""

import signal
import time
from collections import Counter

from bugs.rig import Faults, bug, diamond, now, stage, up


@bug("W17", "by-timing", "quota", seconds=60)
def while_the_slaves_node_is_paused(control: bool) -> Faults:
    """Bob has just collected each of 50 keys, which is the quota. The control pauses his node 2 s later."""
    with up(diamond(100)) as net:
        net.set_limits("west", "east", quota_keys=50)
        alice, bob = net.client("alice"), net.client("bob")

        def rekeys(count: int, gap_s: float) -> None:
            for _ in range(count):
                stage(bob.collect("alice", alice.issue("bob")) == "ok", "bob did not get his key")
                time.sleep(gap_s)

        for _ in range(6):
            rekeys(200, 0.01)
            time.sleep(2)
            rekeys(50, 0)
            time.sleep(2 * control)
            net["east"].signal(signal.SIGSTOP)
            seen = Counter(alice.call("bob", "enc_keys").outcome for _ in range(5))
            time.sleep(5)
            seen.update(alice.call("bob", "enc_keys").outcome for _ in range(5))
            net["east"].signal(signal.SIGCONT)
            if seen["quota"]:
                yield f"alice's next ten calls got {dict(seen)}"
                return


@bug("W17", "by-timing", "quota", seconds=20, cores=2)
def through_the_standby(control: bool) -> Faults:
    """Alice asks for her whole quota only once Bob has read the last. The control has him ask the active machine."""
    with up(diamond(2000, standbys=["west", "east"])) as net:
        net.reload_limits(quota_keys=8)
        time.sleep(3)
        alice, bob = net.client("alice"), net.client("bob", "east" if control else "east.standby")
        seen, until = Counter[str](), now() + 20
        while now() < until and seen.total() < 4000:
            reply = alice.call("bob", "enc_keys", {"number": 8})
            seen[reply.outcome] += 1
            stage(not reply.keys or bob.collect("alice", reply.keys) == "ok", "bob did not get his keys")
        if seen["quota"]:
            yield f"alice got {dict(seen)}"
