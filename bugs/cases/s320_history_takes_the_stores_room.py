"""The history leaves a nearly full disk to the store, and saves its counts once there is room (docs/history.md)."""

import shutil
import time

from bugs.rig import Faults, Shape, bug, must, rekey, run, scratch, stage, up


@bug("S320", "fixed", seconds=10, root=True)
def on_a_nearly_full_disk() -> Faults:
    with up(Shape({"a": ["alice", "amy"]}, [])) as net:
        node, volume = net["a"], scratch()
        net.stop("a")
        must(run("mount", "-t", "tmpfs", "-o", "size=12m", "none", volume))
        data = shutil.copytree(node.data, volume / "data", ignore=shutil.ignore_patterns("history*"))
        node.command += ["--data", str(data)]
        node.start()
        stage(node.comes_up(), "the node did not start")
        alice, amy = net.client("alice"), net.client("amy")
        for has_room in (False, True):
            rekey(alice, amy)
            time.sleep(3)
            if (data / "history.db").exists() != has_room:
                yield "the history was never saved" if has_room else "the history took the store's room"
            must(run("mount", "-o", "remount,size=64m", volume))
