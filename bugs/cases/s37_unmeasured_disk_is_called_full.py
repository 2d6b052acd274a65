"""A node runs on a file system that does not report its free space.

The data folder is on a tmpfs with no limit, whose statvfs gives 0 blocks. In the control the limit is 64 MB.
"""

import shutil

from bugs.rig import Faults, bug, must, paced, rekey, ring, run, scratch, stage, up


@bug("S37", "fixed", seconds=20, root=True)
def with_room_to_spare(control: bool) -> Faults:
    with up(ring(a=["alice", "amy"], b=[], c=[])) as net:
        node, volume = net["a"], scratch()
        net.stop("a")
        must(run("mount", "-t", "tmpfs", "-o", "size=64m" if control else "size=0", "none", volume))
        node.command += ["--data", str(shutil.copytree(node.data, volume / "data"))]
        node.start()
        stage(node.comes_up(), "the node did not start")
        alice, amy = net.client("alice"), net.client("amy")
        for _ in paced(10, 10):
            rekey(alice, amy, number=16)
        if not node.is_alive():
            yield f"the node stopped: {node.last_words()}"
