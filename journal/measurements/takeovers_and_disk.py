#!/usr/bin/env python3
"""Runs `drill takeovers` on 12 cores and the disk, and beside it on 12 others in memory, while it times that disk's syncs.

    takeovers_and_disk.py PROGRAM SEED

For each 3 s from the start of the load it gives the misses of both, and the disk's longest sync in ms.
"""

import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

HEAD_START_S, DURATION_S, STEP_S = 15, 33, 3


def begin(cores: str, folder: str, out: Path) -> subprocess.Popen[bytes]:
    times = "--head-start", str(HEAD_START_S), "--duration", str(DURATION_S)
    words = "drill", "takeovers", "--standbys", "--seed", sys.argv[2], *times, "--json", "--history", f"{out}.csv"
    return subprocess.Popen(
        ["taskset", "-c", cores, sys.argv[1], *words],
        env=os.environ | {"TMPDIR": folder},
        stdout=out.open("w"),
        stderr=subprocess.DEVNULL,
    )


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, tempfile.TemporaryFile(dir="/var/tmp") as probe:
        on_disk, in_memory = Path(folder, "disk"), Path(folder, "memory")
        runs, began = [begin("0-11", "/var/tmp", on_disk)], time.monotonic()
        time.sleep(2)
        runs.append(begin("16-27", "/dev/shm", in_memory))
        longest = Counter[int]()
        while any(run.poll() is None for run in runs):
            at = time.monotonic()
            os.pwrite(probe.fileno(), b"x", 0)
            os.fdatasync(probe.fileno())
            step = int((at - began - HEAD_START_S) // STEP_S)
            longest[step] = max(longest[step], round(1e3 * (time.monotonic() - at)))
            time.sleep(0.02)
        steps = range(DURATION_S // STEP_S)
        for out in on_disk, in_memory:
            report, rows = json.loads(out.read_text()), csv.DictReader(Path(f"{out}.csv").read_text().splitlines())
            missed = Counter(int(float(it["due_s"]) // STEP_S) for it in rows if it["outcome"] != "served")
            print(out.name, report["rekeys"]["missed"], report["violation_counts"], len(report["takeovers"]), report["refusal_reasons"])
            print(" ", *(missed[step] for step in steps))
        print("sync", *(longest[step] for step in range(DURATION_S // STEP_S + 2)))


if __name__ == "__main__":
    main()
