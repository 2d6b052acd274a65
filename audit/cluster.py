"""Runs a cluster under `keybraid up`, and injects a plan's faults into it."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import suppress
from itertools import permutations
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

from audit import operate
from audit.plan import STANDBY, node_of
from audit.proxy import Proxy
from audit.record import Fault
from audit.recorder import sleep_until

ALARMS = {"link-eavesdrop": "eavesdropping", "link-diverge": "divergence"}
OLD_DISK_AGE_S = 11.0
NO_ACTIVE_S = 30.0


def urls(net: Path) -> dict[str, str]:
    """Each machine's, in a directory made by `bundle` or `up`."""
    nodes = json.loads((net / "map.json").read_text())["nodes"]
    machines = by_machine({node["name"]: node for node in nodes})
    return {name: machine["url"] for name, machine in machines.items()}


def by_machine(nodes: dict[str, Any]) -> dict[str, Any]:
    second = {n + STANDBY: v["standby"] for n, v in nodes.items() if v.get("standby")}
    return nodes | second


class Cluster:
    def __init__(self, keybraid: Path, folder: Path) -> None:
        self.keybraid, self.folder, self.dir = keybraid, folder, folder / "net"
        self.children: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[str, Any] = {}  # By machine.
        self.proxy = Proxy()

    def spawn(self, command: list[Any], log: Path) -> int:
        with log.open("ab") as output:
            self.children.append(
                subprocess.Popen(command, stdout=output, stderr=output)
            )
        return self.children[-1].pid

    async def up(self) -> None:
        network, log = self.folder / "network.toml", self.folder / "up.log"
        self.spawn([self.keybraid, "up", network, "--dir", self.dir], log)
        while not (self.dir / "cluster.json").exists():
            if self.children[-1].poll() is not None:
                raise RuntimeError(f"keybraid up failed: {log.read_text()}")
            await asyncio.sleep(0.1)
        described = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = by_machine(described["nodes"])

    def stop(self) -> None:
        for child in self.children:
            child.terminate()
            child.send_signal(signal.SIGCONT)
        while self.children:
            self.children.pop().wait()

    async def reroute(self, faults: list[dict[str, Any]]) -> None:
        """Sends the traffic that the faults will touch through the proxy, by `[dial]`."""
        cut = {n for f in faults if f["kind"] == "partition" for n in f["nodes"]}
        garbled = [set(f["link"]) for f in faults if f["kind"] == "link-corrupt"]
        files = {name: self.dir / "nodes" / name / "node.toml" for name in self.nodes}
        configs = {name: tomllib.loads(f.read_text()) for name, f in files.items()}
        dials = {name: "\n[dial]\n" for name in files}
        for a, b in permutations(files, 2):
            if cut & {node_of(a), node_of(b)} or {a, b} in garbled:
                address = await self.proxy.listen({a, b}, configs[b]["peer_listen"])
                dials[a] += f'"{b}" = "{address}"\n'
        for name, file in files.items():
            file.write_text(file.read_text().replace("[dial]\n", "") + dials[name])

    def signal(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            os.kill(self.nodes[name]["pid"], number)

    def states(self, name: str) -> set[str]:
        """The states of a node's threads. A process that has ended has none."""
        process = Path(f"/proc/{self.nodes[name]['pid']}")
        while process.exists():
            # A thread that ends meanwhile fails the reading, or cuts the listing short.
            with suppress(FileNotFoundError, ProcessLookupError):
                tasks = (process / "task").iterdir()
                stats = [(task / "stat").read_text() for task in tasks]
                if f"Threads:\t{len(stats)}\n" in (process / "status").read_text():
                    return {stat.rsplit(") ", 1)[1][0] for stat in stats} - {"Z"}
        return set()

    def log(self, fault: Fault) -> None:
        operate.log(self.folder, fault)

    def old_disk(self, name: str) -> Path:
        return self.folder / f"old-{name}"

    async def copy_disk(self, name: str) -> None:
        copy = self.old_disk(name)
        start = time.time()
        self.signal([name], signal.SIGSTOP)
        while self.states(name) - {"T"}:
            await asyncio.sleep(0.001)
        await asyncio.to_thread(shutil.copytree, self.nodes[name]["data"], copy)
        self.signal([name], signal.SIGCONT)
        self.log(Fault("node-pause", [name], start, time.time()))

    async def restart(self, name: str, disk: str) -> None:
        """Starts a killed node again."""
        node = self.nodes[name]
        while self.states(name):
            await asyncio.sleep(0.01)
        if disk != "kept":
            shutil.rmtree(node["data"])
        if disk == "old":
            self.old_disk(name).rename(node["data"])
        node["pid"] = self.spawn(node["start"], Path(node["log"]))

    async def kill(self, names: list[str], disk: str, end: float) -> None:
        self.signal(names, signal.SIGKILL)
        await sleep_until(end)
        for name in names:
            await self.restart(name, disk)

    def monitor(self, name: str, path: str) -> str:
        url = self.nodes[name]["monitor"] + path
        with build_opener(ProxyHandler({})).open(url, timeout=10) as page:
            return str(page.read().decode())

    def ready(self, name: str) -> bool:
        try:
            self.monitor(name, "/readyz")
        except OSError:
            return False
        return True

    def is_active(self, name: str) -> bool:
        try:
            return 'role{role="active"} 1' in self.monitor(name, "/metrics")
        except OSError:
            return False

    def struck(self, fault: dict[str, Any]) -> list[str]:
        """A fault's machines: by default both of each node's."""
        nodes, which = fault["nodes"], fault.get("machine", "both")
        names = [m for m in self.nodes if nodes == "all" or node_of(m) in nodes]
        if which == "both":
            return names
        if which == "second":
            return [m for m in names if m.endswith(STANDBY)]
        names = [m for m in names if node_of(m) + STANDBY in self.nodes]
        give_up = time.time() + NO_ACTIVE_S
        while not (active := [m for m in names if self.is_active(m)]):
            if time.time() > give_up:
                raise RuntimeError(f"{nodes} have no active machine")
            time.sleep(0.05)  # A takeover is under way.
        return [m for m in names if (m in active) == (which == "active")]

    def alarmed(self, link: list[str], kind: str) -> bool:
        for name, peer in permutations(link):
            for line in self.monitor(name, "/metrics").splitlines():
                if f'"{kind}"' in line and f'"{peer}"' in line:
                    return float(line.split()[-1]) == 1
        return False

    async def inject(self, fault: dict[str, Any], zero: float) -> None:
        kind, disk, alarm = fault["kind"], fault.get("disk", "kept"), None
        factor = fault.get("factor", 0.0)
        at = zero + fault["at_s"]
        end = at + fault["for_s"]
        await sleep_until(at - OLD_DISK_AGE_S if disk == "old" else at)
        if kind == "second-copy":
            bundle = self.dir / "nodes" / fault["of"]
            return await operate.second_copy(
                self.keybraid, bundle, fault["port"], fault["for_s"], self.folder
            )
        names = fault.get("link") or await asyncio.to_thread(self.struck, fault)
        copied = 0.0
        if disk == "old":
            copied = time.time()
            await asyncio.gather(*map(self.copy_disk, names))
            await sleep_until(at)
        start = time.time()
        if kind == "node-kill":
            await self.kill(names, disk, end)
        elif kind == "node-pause":
            self.signal(names, signal.SIGSTOP)
            await sleep_until(end)
            self.signal(names, signal.SIGCONT)
        elif kind in ("partition", "link-corrupt"):
            touched = self.proxy.cut_off if kind == "partition" else self.proxy.garbled
            touched.update(names)
            await sleep_until(end)
            touched.difference_update(names)
        else:
            command = [
                str(self.keybraid),
                "fault",
                "--dir",
                str(self.dir),
                kind,
                *names,
            ]
            command += ["--for", str(fault["for_s"])]
            command += ["--factor", str(fault["factor"])] if "factor" in fault else []
            await asyncio.to_thread(
                subprocess.run, command, check=True, capture_output=True
            )
            await sleep_until(end - 1)
            if kind in ALARMS:
                alarm = await asyncio.to_thread(self.alarmed, names, ALARMS[kind])
            await sleep_until(end)
        done = Fault(kind, names, start, time.time(), disk, alarm, factor)
        self.log(done._replace(copied=copied))
        print(f"{fault['at_s']:>5} s  {kind} {fault.get('link') or fault['nodes']}")
