"""A node that was down "catches up before it serves, unless no neighbour answers within a second" (docs/operations.md; A45).

An application is revoked while its node and both of that node's neighbours are down, and the three start together.
In the control its node starts once the neighbours are ready.
"""

import time

from bugs.rig import Faults, Shape, bug, deploy, links, now, stage

NAMES = [f"bob{number}" for number in range(12)]


@bug("A47", "by-timing", "revoked", seconds=45)
def a_district_starts_together(control: bool) -> Faults:
    apps = {"a": ["alice"], "b": None, "c": None, "d": NAMES, "e": None, "f": None}
    with deploy(Shape(apps, links("a-b b-c c-d d-e e-f f-a", 100))) as net:
        for name in NAMES:
            bob = net.caller(name)
            bob.issue("alice")
            net.stop("c", "d", "e")
            stage(net.admin("revoke", name).returncode == 1, "only those three lack the change")
            time.sleep(1.2)
            net.start("c", "e")
            if control:
                net.settle("c", "e")
            net.start("d")
            began, served = now(), []
            while (status := bob.call("alice", "enc_keys").status) != 401:
                stage(now() < began + 10, "its node hears of the revocation")
                if status == 200:
                    served.append(now() - began)
                time.sleep(0.02)
            if served:
                yield f"the revoked {name} got {len(served)} keys, from {served[0]:.1f} s to {served[-1]:.1f} s"
            net.settle()
