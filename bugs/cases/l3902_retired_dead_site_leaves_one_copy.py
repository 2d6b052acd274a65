"""L3902: a dead site is retired while a key waits for its slave. Later, the master's node loses its disk."""

import time

from bugs.rig import Faults, Shape, bug, deploy, links, stage


@bug("L3902", "open", "the key is lost", seconds=50)
def after_retiring_a_dead_site(control: bool) -> Faults:
    """In the control the site comes back with an empty disk, and is not retired."""
    apps = {"a": ["alice"], "b": (), "c": (), "e": ["bob"], "x": None, "y": None}
    with deploy(Shape(apps, links(" ".join(f"{n}-x {n}-y" for n in "abce"), 300))) as net:
        keys = net.caller("alice").issue("bob")
        net.kill("e")
        if control:
            net["e"].wipe()
            net.start("e")
        else:
            time.sleep(6.5)
            stage(net.admin("move", "bob", "--node", "c", "--stopped").returncode != 2, "the move is refused")
            net.must("retire-node", "e")
        time.sleep(20)
        status = net.status()
        net.kill("a")
        net["a"].wipe()
        net.start("a")
        net.settle("a")
        if (outcome := net.caller("bob").collect("alice", keys)) != "ok":
            yield f"the key is lost: {outcome}. Before the disk was, `status` exited with {status.returncode}"
