"""After an apply, a pod that starts again still has the files that it needs (docs/deploy.md#kubernetes)."""

import json
import re
import shutil
from pathlib import Path

from bugs.rig import Devices, Faults, Net, bug, bundle, scratch, small, stage
from bugs.rig.kubernetes import start_without_a_cluster
from bugs.rig.shapes import toml


def apply(directory: Path, secrets: dict[str, set[str]], pod: str) -> set[str]:
    """Updates the Secrets' lists as `kubectl apply --server-side -k` would. Returns what the pod would then mount."""
    for it in map(json.loads, re.findall(r"(?m)^  - (\{.*\})$", (directory / "kustomization.yaml").read_text())):
        secrets[it["name"]] = {source.split("=")[0] for source in it["files"]}
    items = re.search(r"items: (\[.*\])", (directory / f"kubernetes/keys.{pod}.yaml").read_text())
    return {it["path"] for it in json.loads(items[1]) if it["key"] in secrets[pod]} if items else secrets[pod]


def add_devices(net: Net, a: str, b: str) -> None:
    file = scratch() / "device.toml"
    file.write_text("\n".join(f"{key} = {toml(value)}" for key, value in Devices(10).table().items()))
    net.admin("--offline", "add-link", a, b, "--kbps", 10, "--device", file)


def compare(first: Path, second: Path, pod: str) -> Faults:
    secrets: dict[str, set[str]] = {}
    before = apply(first, secrets, pod)
    stage({"node.key", "storage.key"} <= before, "the pod has its keys")
    if lost := before - apply(second, secrets, pod):
        yield f"after the next apply, {pod} starts without {sorted(lost)}"


@bug("L3064", "fixed", seconds=5)
def from_a_restored_directory(control: bool) -> Faults:
    """The pod has a real link device. In the control it has none."""
    with bundle(small(), "--kubernetes", "keys") as net:
        net.must("--offline", "add-node", "centre", "--relay-only", "--at-km", 5, 0, "--host", "centre-0.keybraid.keys.svc")
        if not control:
            add_devices(net, "centre", "east")
        yield from compare(net.dir, net.second_directory(), "centre")


@bug("L3064", "fixed", seconds=15, root=True)
def after_another_operators_new_link(control: bool) -> Faults:
    """Olga adds a link with real devices, and Piet pulls. In the control he copies the directory after her change."""
    with bundle(small(), "--kubernetes", "keys") as net:
        start_without_a_cluster(net)
        net.must("add-node", "centre", "--relay-only", "--at-km", 5, 0, "--host", "centre-0.keybraid.keys.svc")
        piet = shutil.copytree(net.dir, scratch() / "piet")
        add_devices(net, "centre", "east")
        net.admin("sync")
        if control:
            piet = shutil.copytree(net.dir, scratch() / "piet")
        net.admin("pull", dir=piet)
        stage("devices/east" in (piet / "nodes/centre/node.toml").read_text(), "Piet has Olga's change")
        yield from compare(net.dir, piet, "centre")


@bug("L3481", "open", "starts without .'gateway.toml'.$", seconds=5)
def without_its_gateway_file(control: bool) -> Faults:
    """Piet copies the directory before Olga adds the file. In the control he copies it afterwards."""
    with bundle(small(), "--kubernetes", "keys") as net:
        net.must("--offline", "add-node", "centre", "--relay-only", "--at-km", 5, 0, "--host", "centre-0.keybraid.keys.svc")
        piet = shutil.copytree(net.dir, scratch() / "piet")
        (net.dir / "nodes/centre/gateway.toml").touch()
        net.must("--offline", "add-node", "edge", "--relay-only", "--at-km", 9, 0, "--host", "edge-0.keybraid.keys.svc")
        yield from compare(net.dir, net.dir if control else piet, "centre")
