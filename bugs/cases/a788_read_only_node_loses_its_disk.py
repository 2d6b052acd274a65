"""A lost disk undoes no revocation, even where changes are kept on it (docs/configuration.md).

B's bundle is read-only. Carol is revoked, and B then starts on an empty or old disk while its neighbour is down. In the control
it keeps its disk.
"""

import shutil

from bugs.rig import Faults, Shape, bug, bundle, links, must, run, scratch, within
from bugs.rig.tools import wait_for


@bug("A788", "fixed", seconds=20, root=True)
def while_its_neighbour_is_down(control: bool) -> Faults:
    yield from start_on("data" if control else "empty")


@bug("A788", "fixed", seconds=20, root=True)
def from_a_restored_copy(control: bool) -> Faults:
    yield from start_on("data" if control else "copy")


@bug("A788", "open", "the revoked carol is served", seconds=20, root=True)
def from_a_snapshot_of_its_disk(control: bool) -> Faults:
    """A hard link keeps a file's identity, as a snapshot does."""
    yield from start_on("data" if control else "snapshot")


def start_on(data: str) -> Faults:
    with bundle(Shape({"a": ["alice"], "b": ["bob", "carol"]}, links("a-b", 100))) as net:
        net.install_all()
        net.stop("b")
        folder, command, disk = net["b"].folder, list(net["b"].command), scratch()
        must(run("mount", "--bind", "-o", "ro", folder, folder))
        net["b"].command = [*command, "--data", str(disk / "data")]
        net.start("b")
        bob, carol = net.caller("bob", "b"), net.caller("carol", "b")
        wait_for("it to know carol", lambda: carol.call("alice", "status").status == 200)
        net.stop("b")
        shutil.copytree(disk / "data", disk / "copy")
        shutil.copytree(disk / "data", disk / "snapshot", ignore=shutil.ignore_patterns("caught-up"))
        (disk / "snapshot/caught-up").hardlink_to(disk / "data/caught-up")
        net.start("b")
        wait_for("it to serve again", lambda: carol.call("alice", "status").status == 200)
        net.must("revoke", "carol")
        net.kill("a", "b")
        net["b"].command = [*command, "--data", str(disk / data)]
        net.start("b")
        if within(30 if data == "snapshot" else 6, lambda: carol.call("alice", "status").status == 200):
            yield "the revoked carol is served"
        net.start("a")
        if not within(20, lambda: bob.call("alice", "status").status == 200):
            yield "bob is not served once the neighbour is back"
