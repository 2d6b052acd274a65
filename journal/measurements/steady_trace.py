"""Runs `drill steady`, and says when rekeys were slow, what the slowest calls waited for, and where the CPU went.

Usage: steady_trace.py PROGRAM CORES HEAD_START_S DURATION_S [the drill's options]
"""

import csv
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path


def nodes_of(parent: int) -> list[Path]:
    tasks = Path(f"/proc/{parent}/task").iterdir()
    children = [Path("/proc", pid) for task in tasks for pid in (task / "children").read_text().split()]
    return [child for child in children if b"\0node\0" in (child / "cmdline").read_bytes()]


def usage(nodes: list[Path]) -> Counter[tuple[str, str]]:
    """By the thread's name, its seconds on a core, and its runs."""
    total: Counter[tuple[str, str]] = Counter()
    for task in (task for node in nodes for task in (node / "task").iterdir()):
        try:
            name, (ns, _, runs) = (task / "comm").read_text()[:5].strip(), (task / "schedstat").read_text().split()
        except OSError:
            continue
        total[name, "ns"] += int(ns)
        total[name, "runs"] += int(runs)
    return total


def steal_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def main() -> None:
    program, cores, head_start, duration, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as folder:
        history, stolen = Path(folder, "history.csv"), steal_s()
        command = ["taskset", "-c", cores, program, "drill", "steady", "--dir", f"{folder}/run", "--history"]
        command += [str(history), "--head-start", head_start, "--duration", duration, *options]
        drill = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(float(head_start) + 8)
        nodes, span_s = nodes_of(drill.pid), float(duration) - 10
        before = usage(nodes)
        time.sleep(span_s)
        used = usage(nodes) - before
        report = drill.communicate()[0]

        rekeys = list(csv.DictReader(history.read_text().splitlines()))
        waits = sorted(float(it["wait_ms"] or 0) for it in rekeys)
        shown = [waits[int(share * (len(waits) - 1))] for share in (0.5, 0.99, 0.999, 1)]
        print(f"exit {drill.returncode}, steal {steal_s() - stolen:.1f} s,", dict(Counter(it["outcome"] for it in rekeys)))
        print("p50, p99, p99.9, max:", *(f"{ms:.2f}" for ms in shown))
        for limit in (50, 200):
            slow = Counter(int(float(it["due_s"])) for it in rekeys if float(it["wait_ms"] or 0) > limit)
            print(f"over {limit} ms, by second:", *(f"{at}:{count}" for at, count in slow.most_common(8)))
        busy = [name for (name, unit), count in used.most_common() if unit == "ns"]
        print(f"cores {sum(used[name, 'ns'] for name in busy) / span_s / 1e9:.2f}:", end="")
        for name in busy[:3]:
            print(f" {name} {used[name, 'ns'] / span_s / 1e9:.2f} in {used[name, 'runs'] / span_s:.0f} runs/s", end="")
        print()
        print(*(" ".join(it.split())[:130] for it in report.splitlines() if re.match("Generator|.*sync|.* times ", it)), sep="\n")
        pattern = re.compile(r'T\d\d:(\S{7}).*slow call call="(\w+)".* ms=([\d.]+) stages="(.*?)"')
        logs = Path(folder).glob("run/**/node.log")
        calls = [(log.parent.name, *it) for log in logs for it in pattern.findall(re.sub("\x1b.*?m", "", log.read_text()))]
        for node, at, call, _, stages in sorted(calls, key=lambda it: -float(it[3]))[:4]:
            print(node, at, call, stages[:110])


main()
