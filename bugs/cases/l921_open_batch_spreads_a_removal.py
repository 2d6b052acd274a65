"""A removal that was made `--offline` is checked before any machine hears of it (docs/operations.md).

A `batch` pipe is open, with a move that waits for a stopped standby. Both nodes of an uncollected key are replaced
`--offline`, which `sync` must refuse. In the control the pipe is closed first.
"""

import json
import subprocess
import time

from bugs.rig import KEYBRAID, Faults, Shape, bug, bundle, ring, stage


@bug("L921", "fixed", seconds=25)
def with_an_unfinished_move(control: bool) -> Faults:
    plain = ring(west=["alice"], north=["carol"], east=["bob"], south=[], far=[])
    with bundle(Shape(plain.apps, plain.links, ["north"])) as net:
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"app{number}", "node": "far"}) + "\n" for number in range(10_000))
        net.must("--offline", "sync")
        net.install_all()
        keys = net.caller("alice", "west").issue("bob")
        net.stop("north.standby")
        command = [str(KEYBRAID), "admin", "--dir", str(net.dir), "batch", "-"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as batch:
            assert batch.stdin and batch.stdout
            print("move carol --node south", file=batch.stdin, flush=True)
            stage("saved as edition" in batch.stdout.readline(), "the move is a delta")
            if control:
                batch.communicate()
            for node in "west", "east":
                net.must("--offline", "replace", node)
            if not control:
                time.sleep(9)  # It asks about the move every 5 s.
            synced = net.admin("sync").returncode
            batch.kill()
        if synced != 2:
            net.install("west")
            net.install("east")
            net.settle("west", "east")
            net.admin("sync")
        if (outcome := net.caller("bob", "east").collect("alice", keys)) != "ok":
            yield f"sync exited with {synced}, and the acknowledged key then got {outcome}"
