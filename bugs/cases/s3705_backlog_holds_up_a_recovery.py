"""An application is served at its recovery node about 5 s after its home is lost, whatever others have left waiting.

It scales a line of 10 Mbit/s and 192,000 keys down to a fifth. In the control few keys wait.
"""

import time

from bugs.rig import Faults, Shape, bug, bundle, links, now, stage
from bugs.rig.backlogs import SLAVES, leave_backlog
from bugs.rig.lines import Lines

MESH = "west-north north-east west-south south-east north-south west-fifth fifth-east fifth-north"
MASTERS = [{"name": name, "recovery": "fifth"} for name in ("alice", "carol")]
SHAPE = Shape({"west": MASTERS, "east": [*SLAVES, "dave"], "north": (), "south": (), "fifth": ()}, links(MESH, 2000))
KEYS, BYTES_PER_S, ALLOWED_S = 38_400, 250_000, 12


@bug("S3705", "open", "got no key", seconds=45)
def for_a_new_token(control: bool) -> Faults:
    with bundle(SHAPE) as net:
        lines = Lines(net)
        net.install_all()
        net.set_limits(*net.nodes, reserve_s=2)
        leave_backlog(net, "alice", 128 if control else KEYS)
        time.sleep(3)
        lines.set("fifth", bytes_per_s=BYTES_PER_S)
        net.kill("west")
        began, carol = now(), net.caller("carol", at="fifth")
        carol.token = "new"
        while (reply := carol.call("dave", "enc_keys")).status != 200 and now() < began + ALLOWED_S:
            time.sleep(0.1)
        print(f"{reply.outcome} after {now() - began:.1f} s")
        if reply.status != 200:
            yield f"a pair with no waiting keys got no key for a new token within {ALLOWED_S} s"
            carol.token = None
            stage(carol.insist("dave", "enc_keys").status == 200, "the site has been recovered")
