"""A lost disk undoes no revocation, even where changes are kept on it (docs/configuration.md).

B's bundle is read-only. Carol is revoked, and B then starts on an empty or old disk while its neighbour is down. In the control
it keeps its disk.
"""

import re
import shutil
from pathlib import Path

from bugs.rig import Faults, Shape, bug, bundle, links, must, run, scratch, within
from bugs.rig.tools import wait_for


@bug("A788", "fixed", seconds=20, root=True)
def while_its_neighbour_is_down(control: bool) -> Faults:
    yield from start_on("data" if control else "empty")


@bug("A788", "fixed", seconds=20, root=True)
def from_a_restored_copy(control: bool) -> Faults:
    yield from start_on("data" if control else "copy")


@bug("A788", "fixed", seconds=20, root=True)
def from_a_snapshot_of_its_disk(control: bool) -> Faults:
    """The old files are written over the same folder, so nothing shows that it was restored."""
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
        net.start("b")
        wait_for("it to serve again", lambda: carol.call("alice", "status").status == 200)
        net.must("revoke", "carol")
        net.kill("a", "b")
        if data == "snapshot":
            for file in filter(Path.is_file, list((disk / "data").rglob("*"))):
                if not (disk / "copy" / file.relative_to(disk / "data")).exists():
                    file.unlink()
            shutil.copytree(disk / "copy", disk / "data", dirs_exist_ok=True)
        else:
            net["b"].command = [*command, "--data", str(disk / data)]
        net.start("b")
        if within(30 if data == "snapshot" else 6, lambda: carol.call("alice", "status").status == 200):
            yield "the revoked carol is served"
        net.start("a")
        if within(3, lambda: carol.call("alice", "status").status == 200):
            yield "the revoked carol is served as the neighbour comes back"
        if not within(20, lambda: bob.call("alice", "status").status == 200):
            yield "bob is not served once the neighbour is back"


@bug("A788", "fixed", seconds=5, root=True)
def with_no_witness() -> Faults:
    with bundle(Shape({"a": ["alice"], "b": ["bob"]}, links("a-b", 100))) as net:
        net.install_all()
        net.stop("b")
        config = net["b"].config
        config.write_text(re.sub(r"(?m)^witnesses = [^]]*]", "witnesses = []", config.read_text()))
        must(run(*net["b"].command, "--check"))
        must(run("mount", "--bind", "-o", "ro", net["b"].folder, net["b"].folder))
        if "no witness" not in run(*net["b"].command, "--check").stderr:
            yield "`--check` passes a read-only folder with no witness"
