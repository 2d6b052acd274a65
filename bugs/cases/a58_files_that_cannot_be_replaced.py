"""A node takes every change, and starts again, although some or all of its files cannot be replaced (docs/configuration.md)."""

import shutil
from collections.abc import Callable
from pathlib import Path

from bugs.rig import Faults, Shape, bug, bundle, links, must, run, scratch
from bugs.rig.tools import wait_for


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


@bug("A58", "fixed", "refuses a change", seconds=20, root=True)
def its_bundle_is_a_kubernetes_secret() -> Faults:
    """Links to read-only files, without the two that would not fit (docs/deploy.md). Its directory changes by deltas."""
    with bundle(Shape({"a": ["alice"], "b": ["bob", "carol"]}, links("a-b", 100))) as net:
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(f'{{"name":"app{number}","node":"a"}}\n' for number in range(10_000))
        net.must("--offline", "sync")
        net.install_all()
        net.must("cap", "app1", 1000)
        net.stop("b")
        folder, data = net["b"].folder, scratch()
        shutil.rmtree(folder)
        shutil.copytree(net.dir / "nodes" / "b", folder / "..data", ignore=shutil.ignore_patterns("records.json"))
        (folder / "..data" / "applications.jsonl").write_text("")
        for source in (folder / "..data").iterdir():
            (folder / source.name).symlink_to(f"..data/{source.name}")
        must(run("mount", "--bind", "-o", "ro", folder, folder))
        net["b"].command += ["--data", str(data / "data")]
        net.start("b")
        bob, carol = net.caller("bob", "b"), net.caller("carol", "b")
        if carol.insist("alice", "enc_keys").status != 200:
            yield "it gave a final answer before it had the applications, or never got them"
        if (done := net.admin("revoke", "carol")).returncode:
            yield f"it refuses a change: {done.stderr}"
        net.kill("a", "b")
        net.start("b")
        # It serves nobody without its witness, but only its own disk can have told it that Carol is revoked.
        wait_for("it to answer", lambda: bob.call("alice", "status").status in (200, 503))
        if carol.call("alice", "status").status != 401:
            yield "a restart has undone a change"
        net.start("a")
        wait_for("it to know bob", lambda: bob.call("alice", "status").status == 200)
