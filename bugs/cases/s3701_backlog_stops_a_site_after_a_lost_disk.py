"""A pair is served again 10 s after its node has come back with an empty disk, whatever other pairs have left waiting.

It scales a line of 10 Mbit/s and 192,000 keys down to a fifth. In the control few keys wait.
"""

from bugs.rig import Faults, bug, bundle, now, sites, stage
from bugs.rig.backlogs import SLAVES, leave_backlog
from bugs.rig.lines import Lines

KEYS, BYTES_PER_S, PROMISED_S = 38_400, 250_000, 10


@bug("S3701", "open", "got no key", seconds=40)
def for_a_critical_pair_with_no_backlog(control: bool) -> Faults:
    with bundle(sites(2000, ["alice", {"name": "carol", "priority": "critical"}], [*SLAVES, "dave"])) as net:
        lines = Lines(net)
        net.install_all()
        net.set_limits(*net.nodes, reserve_s=2)
        leave_backlog(net, "alice", 128 if control else KEYS)
        net.kill("west")
        net["west"].wipe()
        lines.set("west", bytes_per_s=BYTES_PER_S)
        net.start("west")
        began, reply = now(), net.caller("carol").insist("dave", "enc_keys", seconds=PROMISED_S + 2)
        print(f"{reply.outcome} after {now() - began:.1f} s")
        if reply.status != 200:
            stage(reply.outcome == "catching_up", f"carol gets {reply.outcome}")
            yield f"the critical pair got no key within {PROMISED_S} s"
