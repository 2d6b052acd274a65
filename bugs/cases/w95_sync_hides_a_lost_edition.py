"""`config-behind` says to run `sync`, "which names the cause".

Another operator's change reaches one node, which dies for good once its neighbours have the head. It is replaced.
"""

import shutil

from bugs.rig import Faults, bug, ring, wait_for
from bugs.rig.lines import HALF_A_MEGABIT, with_large_editions


@bug("W95", "fixed", seconds=25)
def the_only_holder_dies() -> Faults:
    with with_large_editions(ring(a=["alice"], b=[], c=["carol"])) as (net, lines):
        second = net.second_directory()
        net.must("--offline", "drain", "b", dir=second)
        net.stop("c")
        for file in (second / "edition").iterdir():
            shutil.copy(file, net["c"].folder)
        lines.set("c", bytes_per_s=HALF_A_MEGABIT)
        net.start("c")
        wait_for("a neighbour to keep the head", (net["a"].folder / "awaited.json").exists)
        net.kill("c")
        lines.set("c", is_cut=True)
        net.admin("replace", "c")
        net.status()
        lines.set("c")
        net.install("c")
        outcome, sync = net.caller("carol").insist("alice", "enc_keys", seconds=8).outcome, net.admin("sync")
        if outcome != "ok" and (sync.returncode == 0 or "pull --force" not in sync.stdout + sync.stderr):
            yield f"the new machine answers {outcome}, and sync does not name the remedy: {sync.stdout.strip()}"
