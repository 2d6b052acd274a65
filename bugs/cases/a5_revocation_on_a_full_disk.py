"""A revocation holds although the node cannot save it, and so does the next.

The node's configuration is on a disk with one block free, and its data on another. In the control there is room.
"""

import os
import shutil

from bugs.rig import Faults, bug, must, ring, run, scratch, stage, up


@bug("A5", "fixed", seconds=10, root=True)
def two_in_turn(control: bool) -> Faults:
    with up(ring(a=["alice"], b=[], c=["carol", "cleo"], d=[])) as net:
        node, volume = net["c"], scratch()
        net.stop("c")
        must(run("mount", "-t", "tmpfs", "-o", "size=1m", "none", volume))
        shutil.copytree(node.folder, volume, ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)
        node.command = [node.command[0], "node", "--config", str(volume / "node.toml"), "--data", str(node.data)]
        node.start()
        stage(node.comes_up(), "the node did not start")
        callers = [net.caller(app) for app in ("carol", "cleo")]
        for caller in callers:
            caller.issue("alice")
        room = os.statvfs(volume)
        (volume / "filler").write_bytes(bytes(0 if control else room.f_bavail * room.f_frsize - 4096))
        for caller in callers:
            revoked = net.admin("revoke", caller.app)
            stage(revoked.returncode == (0 if control else 1), f"revoke exited with {revoked.returncode}")
            if (reply := caller.call("alice", "enc_keys")).status != 401:
                yield f"{caller.app} is revoked, and got {reply.outcome}"
