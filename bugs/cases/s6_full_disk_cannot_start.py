"""When the audit trail has filled the disk, a lower `[audit] megabytes` lets the node start (docs/storage.md)."""

import shutil
import time

from bugs.case import ROOT
from bugs.rig import Faults, Net, Shape, bug, must, now, rekey, run, scratch, stage, up

ALONE = Shape({"a": ["alice", "amy"]}, [])
"""Its keys cost no link key, so the trail grows quickly."""


def fill_and_lower(net: Net, symptom: str) -> Faults:
    node = net["a"]
    node.start()
    stage(node.comes_up(), "the node did not start")
    alice, amy, until = net.client("alice"), net.client("amy"), now() + 180
    kept = alice.issue("amy")
    while node.is_alive() and now() < until:
        rekey(alice, amy, number=128)
        time.sleep(0.02)
    stage(not node.is_alive(), "the disk did not fill")
    stage(symptom in node.last_words(), node.last_words())
    node.set("audit", megabytes=1)
    for _ in range(3):
        node.start()
        if node.comes_up():
            break
    time.sleep(5)
    if (outcome := net.client("amy").collect("alice", kept, seconds=3)) != "ok":
        yield f"the waiting key gets {outcome}: {node.last_words()}"


@bug("S6", "fixed", seconds=40, root=True)
def with_lower_megabytes() -> Faults:
    with up(ALONE) as net:
        node, volume = net["a"], scratch()
        net.stop("a")
        must(run("mount", "-t", "tmpfs", "-o", "size=6m", "none", volume))
        node.command += ["--data", str(shutil.copytree(node.data, volume / "data"))]
        yield from fill_and_lower(net, "the disk is full")


@bug("S53", "fixed", seconds=40, programs=["cc"])
def under_a_quota() -> Faults:
    with up(ALONE) as net:
        node, shim = net["a"], net.root / "quota.so"
        net.stop("a")
        must(run("cc", "-shared", "-fPIC", ROOT / "bugs/rig/quota.c", "-o", shim))
        node.env = {"LD_PRELOAD": str(shim), "QUOTA_DIR": str(node.data), "QUOTA_BYTES": str(6 << 20)}
        yield from fill_and_lower(net, "a write could not be made durable")
