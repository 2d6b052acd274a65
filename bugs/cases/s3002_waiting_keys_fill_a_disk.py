"""A node whose disk has filled with waiting keys starts again, as docs/storage.md says."""

import itertools
import shutil

from bugs.rig import Faults, bug, deploy, must, now, run, sites, stage, within
from bugs.rig.backlogs import SLAVES


@bug("S3002", "by-timing", "does not run", seconds=30, root=True, programs=["mount", "umount"])
def at_the_slaves_node() -> Faults:
    with deploy(sites(10_000, east=SLAVES)) as net:
        net.set_limits(*net.nodes, reserve_s=2)
        east, alice = net["east"], net.client("alice")
        net.stop("east")
        kept = east.data.rename(east.data.with_name("kept"))
        east.data.mkdir()
        must(run("mount", "-t", "tmpfs", "-o", "size=24m,mode=700", "volume", east.data))
        shutil.copytree(kept, east.data, dirs_exist_ok=True)
        net.start("east")
        net.settle()
        slaves, until = itertools.cycle(SLAVES), now() + 60
        while east.is_alive() and now() < until:
            alice.call(next(slaves), "enc_keys", {"number": 32, "size": 4096})
        stage(not east.is_alive() and "disk is full" in east.last_words(), "the disk fills")
        east.set("audit", megabytes=1)
        for _ in range(3):
            net.start("east")
            if not within(8, lambda: not east.is_alive()):
                break
        else:
            yield f"east does not run with `[audit] megabytes` at 1: {east.last_words()}"
        net.kill("east")
        run("umount", east.data)
