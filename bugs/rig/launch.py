"""The two ways to start a network. Use each as `with up(shape) as net`."""

import json
import time
from pathlib import Path

from bugs.case import stage
from bugs.rig.machine import Machine
from bugs.rig.net import BASE_PORT, Net
from bugs.rig.shapes import Shape
from bugs.rig.tools import KEYBRAID, must, run, wait_for


def up(shape: Shape, shim: bool = False) -> Net:
    """Under `keybraid up`, which is `net.others["up"]`. `shim` allows disk and clock faults, and needs `cc`."""
    net = Net(shim=shim)
    net.file.write_text(shape.text())
    return up_from(net, net.file)


def up_from(net: Net, *arguments: object) -> Net:
    process, layout = net.spawn("up", KEYBRAID, "up", *arguments, "--dir", net.dir, **net.env), net.dir / "cluster.json"
    wait_for("the network", lambda: layout.exists() or process.poll() is not None, 90)
    stage(layout.exists(), net.log("up")[-1000:])
    nodes = json.loads(layout.read_text())["nodes"]
    standbys = {f"{name}.standby": node["standby"] for name, node in nodes.items() if node.get("standby")}
    for name, it in (nodes | standbys).items():
        net.machines[name] = Machine(Path(it["data"]).parent, it["start"], Path(it["log"]), net.env, it["pid"])
    net.settle()
    return net


def bundle(shape: Shape, *options: object, hosts: int = 0) -> Net:
    """Only writes the directory. Machines are spread over so many loopback addresses, or each has its own."""
    net = Net()
    net.file.write_text(shape.text(None if hosts else net.new_host))
    if hosts:
        options += "--hosts", ",".join(net.new_host() for _ in range(hosts))
    if not all(link.devices for link in shape.links):
        options += "--link-hosts", net.new_host()
    must(run(KEYBRAID, "bundle", net.file, "--dir", net.dir, "--base-port", BASE_PORT, *options))
    return net


def deploy(shape: Shape, *options: object, hosts: int = 0) -> Net:
    """From bundles, so that machines' folders are apart from the directory."""
    net = bundle(shape, *options, hosts=hosts)
    net.install_all()
    # The status is not clean until simulated links have made key. A script's devices may never let it be.
    if not any(link.devices for link in shape.links):
        net.wait_for_clean_status()
        time.sleep(1.5)
    return net
