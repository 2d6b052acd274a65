"""If two changes race, each node enforces both sets of revocations, and raises `config-conflict` (docs/operations.md).

A long batch revokes `carol`. Before it is saved, another operator's change reaches every node.
"""

import json
import os
import signal
import time
from pathlib import Path

from bugs.rig import KEYBRAID, Faults, Net, bug, bundle, ring, stage, within


def entries(folder: Path) -> int:
    """`os.walk` passes over a folder that vanishes meanwhile."""
    return sum(len(folders + files) for _, folders, files in os.walk(folder))


def lose_a_race(net: Net, *winners_change: object) -> Faults:
    with (net.dir / "applications.jsonl").open("a") as file:
        file.writelines(json.dumps({"name": f"app{number}", "node": "a"}) + "\n" for number in range(10_000))
    net.must("--offline", "sync")
    net.install_all()
    loser, lines = net.second_directory(), net.root / "batch.txt"
    net.must("sync", dir=loser)
    net.must("pull")
    net.must("pull", dir=loser)
    lines.write_text("revoke carol\n" + "".join(f"enrol new{number} --node a\n" for number in range(999)))
    batch = net.spawn("batch", KEYBRAID, "admin", "--dir", loser, "batch", lines)
    # It has asked the nodes by the time that it writes to its directory.
    files = entries(loser)
    while batch.poll() is None and entries(loser) < files + 10:
        time.sleep(0.001)
    batch.send_signal(signal.SIGSTOP)
    net.must(*winners_change)
    batch.send_signal(signal.SIGCONT)
    stage(batch.wait() == 1 and "from 0 machines" in net.log("batch"), f"the batch loses: {net.log('batch')}")

    alice, carol = net.caller("alice", "a"), net.caller("carol", "c")
    if not within(5, lambda: all("config-conflict" in net[node].alarms() for node in "abc")):
        yield f"no conflict is raised, but {net['a'].alarms()}"
    net.stop("a")
    net.start("a")
    if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
        yield f"a node that restarts answers a good application with {outcome}"
    for step in "race", "winner's pull", "restart":
        if step == "winner's pull":
            net.must("pull")
        elif step == "restart":
            net.stop("c")
            net.start("c")
        if (outcome := carol.insist("alice", "status", seconds=5).outcome) != "401":
            yield f"after the {step} the revoked carol gets {outcome}"


@bug("S191", "fixed", seconds=20)
def to_a_delta() -> Faults:
    with bundle(ring(a=["alice"], b=["bob"], c=["carol"])) as net:
        yield from lose_a_race(net, "cap", "app1", 1000)


@bug("S191", "fixed", seconds=20)
def to_a_whole_edition() -> Faults:
    with bundle(ring(a=["alice"], b=["bob"], c=["carol"])) as net:
        yield from lose_a_race(net, "drain", "b")
