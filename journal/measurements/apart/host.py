"""One host: its one bundle and that one's faults, or a share of the pairs."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from .bare import Bare, begin
from .prepare import Table

# Metrics are read at this time and at the end, which leaves out the pairs' first rekeys.
WARM_S = 5
AIM_AHEAD_S = 0.5
# Slaves may still be owed keys after the end.
LINGER_S = 4
LOG_BYTES = 300_000
KEPT = re.compile(r"keybraid_(call_|wait_|sync_|wake_|round_trip|commits|message|keys_|refusals|shipments|urgent|role|takeovers|cpu|backed)")


class Host:
    def __init__(self, start: float, own: Path) -> None:
        self.start, self.own, self.pid = start, own, os.getpid()
        self.record: Table = {"events": [], "metrics": [], "counts": []}

    def reach(self, at_s: float) -> None:
        time.sleep(max(0, self.start + at_s - time.time()))

    def note(self, what: str) -> None:
        self.record["events"].append((time.time() - self.start, what))

    def count(self) -> None:
        """Each second, the kernel's counts for the machine and for the process."""
        while True:
            self.reach(second := (time.time() - self.start) // 1 + 1)
            cpu, process = Path("/proc/stat").read_text().split()[1:9], list[str]()
            with suppress(OSError):
                stat = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
                process = [stat[11], stat[12], stat[21]]
            self.record["counts"].append((second, list(map(int, cpu)), list(map(int, process))))

    def run(self, *words: object, log: str = "log.txt") -> subprocess.Popen[bytes]:
        process = subprocess.Popen(["keybraid", *map(str, words)], stdout=(self.own / log).open("a"), stderr=(self.own / "log.txt").open("a"))
        self.pid = process.pid
        return process

    def get(self, path: str) -> str | None:
        with suppress(OSError, http.client.HTTPException):
            (monitor := http.client.HTTPConnection(self.monitor, timeout=1)).request("GET", path)
            with monitor.getresponse() as reply:
                return reply.read().decode() if reply.status == 200 else None
        return None

    def read_metrics(self, *times_s: float) -> None:
        for at_s in times_s:
            self.reach(at_s)
            lines = (line.rsplit(" ", 1) for line in (self.get("/metrics") or "").splitlines() if KEPT.match(line))
            self.record["metrics"].append({name.removeprefix("keybraid_"): float(value) for name, value in lines})

    def start_node(self, config: Path) -> subprocess.Popen[bytes]:
        def await_step() -> None:
            while process.poll() is None and self.get("/syncedz") is None:
                time.sleep(0.05)
            if process.poll() is None:
                self.note("ready")

        self.note("started")
        process = self.run("node", "--config", config)
        begin(await_step)
        return process

    def serve(self, bundle: Path, faults: list[Table], end_s: float) -> None:
        config = bundle / "node.toml"
        self.monitor = re.findall(r'^monitor_listen = "(.*)"', config.read_text(), re.MULTILINE)[0]
        process = self.start_node(config)
        begin(lambda: self.read_metrics(WARM_S, end_s))
        for fault in (it for it in faults if it["node"] == bundle.name.removesuffix(".standby")):
            self.reach(fault["at_s"] - AIM_AHEAD_S)
            if 'keybraid_role{role="active"} 1' not in (self.get("/metrics") or ""):
                continue
            self.reach(fault["at_s"])
            self.note("struck")
            process.send_signal(signal.SIGKILL if fault["kind"] == "node-kill" else signal.SIGSTOP)
            self.reach(fault["at_s"] + fault["for_s"])
            if fault["kind"] == "node-kill":
                process.wait()
                process = self.start_node(config)
            else:
                process.send_signal(signal.SIGCONT)
        self.end(process, end_s)

    def end(self, process: subprocess.Popen[bytes], end_s: float) -> None:
        self.reach(end_s + LINGER_S)
        if process.poll() is not None:
            self.note("ended by itself")
        process.kill()
        process.wait()


def take_part(scenario: Path, results: Path, scratch: Path, start: float, name: str, head_start_s: float, spare: bool, again: bool) -> None:
    """Runs one host to the end, and leaves NAME.tar.xz among the results."""
    folder, case = scenario.parent, tomllib.loads(scenario.read_text())
    plan, host = json.loads((folder / "plan.json").read_text()), Host(start, results / name)
    bundle, end_s = plan["bundles"].get(name), case["duration_s"]
    host.own.mkdir(parents=True, exist_ok=again)
    if not again:
        scratch.mkdir(parents=True)
        subprocess.run(["tar", "-C", scratch, "-xf", folder / ("bundles.tar.xz" if bundle else "load.tar.gz")], check=True)
        subprocess.run(["sync", "-f", scratch], check=True)
    bare = Bare(folder, scratch, name, plan["peers"][name], start)
    host.reach(-head_start_s)
    bare.watch()
    begin(host.count)
    if not bundle:
        host.reach(-head_start_s * 2 / 3)
        share = "--shard", f"{plan['loads'].index(name)}/{len(plan['loads'])}", "--history", host.own / "history.csv"
        load = host.run("load", scenario, "--kit", scratch / "load", *share, "--idempotent", "--threads", 3, "--start-at", start, "--json", log="load.json")
        load.wait()
        host.reach(end_s + 1)
    elif bundle.startswith("links"):
        host.end(host.run("links", "--config", scratch / bundle / "links.toml"), end_s)
    else:
        host.serve(scratch / bundle, [] if spare else case["fault"], end_s)
    record = host.record | {"bare": bare.samples, "skew_s": bare.skew_s, "start": start, "cores": os.cpu_count()}
    record["processor"] = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1]
    (host.own / "record.json").write_text(json.dumps(record))
    os.truncate(host.own / "log.txt", min(LOG_BYTES, (host.own / "log.txt").stat().st_size))
    subprocess.run(["tar", "-C", results, "-I", "xz -1 -T0", "-cf", results / f"{name}.tar.xz", name], check=True)
    shutil.rmtree(host.own)
    shutil.rmtree(scratch)
