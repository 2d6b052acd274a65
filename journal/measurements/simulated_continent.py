"""What a continent costs to simulate, and what it misses: python3 -m journal.measurements.simulated_continent JOBS SECONDS NODES...

A trunk is cut, the hub's machine dies and a city is cut off. KEYBRAID names the program, and SEED the seed.
"""

import csv
import json
import math
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from pathlib import Path

KEYBRAID = os.environ.get("KEYBRAID", "keybraid")
MAINLAND_KM = 6000
"""A round trip of 60 ms."""


def measure(folder: Path, jobs: str, seconds: str, nodes: str) -> None:
    shape = ["--nodes", nodes, "--seed", os.environ.get("SEED", "7331"), "--duration-s", seconds, "--faults", "cut,takeover,isolate"]
    subprocess.run([KEYBRAID, "generate", "continent", *shape, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    options: list[str | Path] = ["--jobs", jobs, "--json", "--traffic", folder / "traffic.csv"]
    run = subprocess.run([KEYBRAID, "simulate", folder / "scenario.toml", *options], check=False, stdout=subprocess.PIPE)
    wall, after, report = time.monotonic() - began, resource.getrusage(resource.RUSAGE_CHILDREN), json.loads(run.stdout)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    print(f"{nodes} nodes: {wall:.0f} s, {cpu:.0f} s of CPU, {after.ru_maxrss >> 10} MiB, violations {report['violation_counts']}")
    print(" ", {name: report["rekeys"][name] for name in ("asked", "missed", "late", "failed")})

    place = {node["name"]: node["at_km"] for node in tomllib.loads((folder / "network.toml").read_text())["node"]}
    missed = Counter[str]()
    for it in report["refused"]:
        is_ashore = math.dist(*(place[site] for site in it["sites"])) <= MAINLAND_KM
        missed[f"{'mainland' if is_ashore else 'overseas'} {it['reason']}"] += it["missed"]
    print("  refused and missed:", dict(+missed))
    print("  in time:", ", ".join(f"{kind} {it['served']} of {it['asked']}" for kind, it in report["kinds"].items()))
    with (folder / "traffic.csv").open() as file:
        rows = list(csv.DictReader(file))
    for column in "cpu_us_per_s", "packets_per_s", "bytes_per_s", "gossip":
        values = [float(row[column]) for row in rows]
        print(f"  {column}: median {statistics.median(values):.0f}, most {max(values):.0f}", flush=True)


if __name__ == "__main__":
    for size in sys.argv[3:]:
        with tempfile.TemporaryDirectory() as scratch:
            measure(Path(scratch), sys.argv[1], sys.argv[2], size)
