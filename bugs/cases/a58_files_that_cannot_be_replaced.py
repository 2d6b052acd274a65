"""A node takes every change, and starts again, although some or all of its files cannot be replaced (docs/configuration.md)."""

from collections.abc import Callable
from pathlib import Path

from bugs.rig import Faults, Shape, bug, bundle, links, must, run, scratch


def take_changes(mount: Callable[[Path], object]) -> Faults:
    with bundle(Shape({"a": ["alice", "amy"], "b": ["bob"]}, links("a-b", 100))) as net:
        net.install_all()
        net.stop("b")
        mount(net["b"].folder)
        net.start("b")
        net.settle()
        for change in ["renew", "--node", "b"], ["restrict", "bob", "alice"]:
            if (done := net.admin(*change)).returncode:
                yield f"it refuses a change: {done.stderr}"
        net.stop("a", "b")
        if (done := run(*net["b"].command, "--check")).returncode:
            yield f"it cannot start: {done.stderr}"
            return
        net.start("b", "a")
        net.settle()
        if "admin sync" in net.status().stdout or net.caller("bob").call("amy", "enc_keys").status == 200:
            yield "a restart has undone a change"
        if any(b"PRIVATE KEY" in file.read_bytes() for file in (net["b"].folder / "data").glob("config*")):
            yield "its private key can be read in its data folder"


@bug("A58", "fixed", "refuses a change", "cannot start", seconds=15, root=True)
def its_key_is_a_mount_of_its_own() -> Faults:
    yield from take_changes(lambda folder: must(run("mount", "--bind", folder / "node.key", folder / "node.key")))


@bug("A58", "fixed", "refuses a change", seconds=15, root=True)
def its_configuration_is_read_only() -> Faults:
    def mount(folder: Path) -> None:
        data = scratch()
        must(run("mount", "--bind", folder / "data", data))
        must(run("mount", "--bind", "-o", "ro", folder, folder))
        must(run("mount", "--bind", data, folder / "data"))

    yield from take_changes(mount)
