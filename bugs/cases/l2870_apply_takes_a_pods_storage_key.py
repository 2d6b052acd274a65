"""Applying the manifests leaves each running pod's keys as they are (docs/deploy.md#kubernetes).

`kubectl apply --server-side` makes a Secret hold just what its generator lists, so these compare the generators.
"""

import json
import re
import shutil
from pathlib import Path

from bugs.rig import (
    ROOT,
    Faults,
    Net,
    bug,
    bundle,
    keybraid,
    must,
    scratch,
    small,
    stage,
)
from bugs.rig.kubernetes import start_without_a_cluster


def secrets(directory: Path) -> dict[str, dict[str, bytes]]:
    """What `kubectl apply -k` would send."""
    generators = map(json.loads, re.findall(r"(?m)^  - (\{.*\})$", (directory / "kustomization.yaml").read_text()))
    sources = {it["name"]: dict(source.split("=") for source in it["files"]) for it in generators}
    return {name: {key: (directory / path).read_bytes() for key, path in files.items()} for name, files in sources.items()}


def compare(applied: dict[str, dict[str, bytes]], directory: Path) -> Faults:
    for name, files in secrets(directory).items():
        for key in "storage.key", "node.key":
            if name in applied and files.get(key) != applied[name].get(key):
                yield f"the next apply {'replaces' if key in files else 'removes'} {key} in the Secret of {name}"


def add_a_pod(net: Net) -> None:
    net.must("add-node", "centre", "--relay-only", "--at-km", 5, 0, "--host", "centre-0.keybraid.keys.svc")


def after_a_pull(net: Net, piet: Path) -> Faults:
    """Olga has applied her directory, and Piet is about to apply his."""
    net.admin("pull", dir=piet)
    certs = [(folder / "nodes/centre/node.pem").read_text() for folder in (net.dir, piet)]
    stage(certs[0] == certs[1], "Piet has Olga's change")
    yield from compare(secrets(net.dir), piet)


@bug("L2870", "fixed", seconds=10, root=True)
def after_another_operators_new_pod(control: bool) -> Faults:
    """In the control Piet copies the directory after the change."""
    with bundle(small(), "--kubernetes", "keys") as net:
        start_without_a_cluster(net)
        piet = shutil.copytree(net.dir, scratch() / "piet")
        add_a_pod(net)
        yield from after_a_pull(net, shutil.copytree(net.dir, scratch() / "piet") if control else piet)


@bug("L2870", "fixed", seconds=10, root=True)
def after_another_operators_renewal(control: bool) -> Faults:
    """The control is the same."""
    with bundle(small(), "--kubernetes", "keys") as net:
        start_without_a_cluster(net)
        add_a_pod(net)
        piet = shutil.copytree(net.dir, scratch() / "piet")
        net.admin("renew", "--node", "centre")
        yield from after_a_pull(net, shutil.copytree(net.dir, scratch() / "piet") if control else piet)


@bug("L2870", "fixed", seconds=5)
def from_a_restored_directory(control: bool) -> Faults:
    """The control goes on with the first directory."""
    first, restored, backup = scratch() / "net", scratch() / "net", scratch() / "net.tar"
    must(keybraid("bundle", ROOT / "examples/small.toml", "--dir", first, "--kubernetes", "keys"))
    applied = secrets(first)
    must(keybraid("admin", "--dir", first, "backup", backup))
    must(keybraid("admin", "--dir", restored, "restore", backup))
    if not (restored / "kustomization.yaml").exists():
        shutil.copy(first / "kustomization.yaml", restored)
    folder = first if control else restored
    must(keybraid("admin", "--dir", folder, "--offline", "enrol", "carol", "--node", "west"))
    yield from compare(applied, folder)
