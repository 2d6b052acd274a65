"""When the audit trail has filled the disk, a lower `[audit] megabytes` lets the node start (docs/storage.md)."""

import shutil
import time

from bugs.rig import Faults, bug, must, now, rekey, ring, run, scratch, stage, up


@bug("S6", "fixed", seconds=40, root=True)
def with_lower_megabytes() -> Faults:
    with up(ring(a=["alice", "amy"], b=[], c=[])) as net:
        node, volume = net["a"], scratch()
        net.stop("a")
        must(run("mount", "-t", "tmpfs", "-o", "size=6m", "none", volume))
        node.command += ["--data", str(shutil.copytree(node.data, volume / "data"))]
        node.start()
        stage(node.comes_up(), "the node did not start")
        alice, amy, until = net.client("alice"), net.client("amy"), now() + 180
        kept = alice.issue("amy")
        while node.is_alive() and now() < until:
            rekey(alice, amy, number=128)
            time.sleep(0.02)
        if node.is_alive():
            return
        stage("the disk is full" in node.last_words(), node.last_words())
        node.set("audit", megabytes=1)
        for _ in range(3):
            node.start()
            if node.comes_up():
                break
        time.sleep(5)
        if (outcome := net.client("amy").collect("alice", kept, seconds=3)) != "ok":
            yield f"the waiting key gets {outcome}: {node.last_words()}"
