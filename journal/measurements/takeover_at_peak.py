#!/usr/bin/env python3
"""Fails a site's active machine at 70% of its peak rate, with tokens.

    takeover_at_peak.py KEYBRAID FOLDER                 # prints the capacity, from a closed loop
    takeover_at_peak.py KEYBRAID FOLDER CAPACITY        # the faults
    takeover_at_peak.py KEYBRAID FOLDER CAPACITY hang   # each active machine's syncs hang for a second instead
    takeover_at_peak.py KEYBRAID FOLDER CAPACITY stall  # the masters' active machine stalls for 30 to 150 ms instead
    takeover_at_peak.py KEYBRAID FOLDER CAPACITY again  # it is killed, and its heir 3 s after its restart

Two sites with standbys are joined by two relays. Each site's active machine is killed, and then each is paused, for a second.
The four machines share out half of the allowed cores. FOLDER is replaced, and keeps the logs and the history.
"""

import csv
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

PAIRS = 2000
MACHINES = ["a", "a.standby", "b", "b.standby"]
FAULTS = [
    (3, "node-kill", "a", 1.0),
    (9, "node-kill", "b", 1.0),
    (15, "node-pause", "a", 1.0),
    (21, "node-pause", "b", 1.0),
]
STALLS = [
    (3, "node-pause", "a", 0.03),
    (9, "node-pause", "a", 0.06),
    (15, "node-pause", "a", 0.1),
    (21, "node-pause", "a", 0.15),
]
AGAIN = [(3, "node-kill", "a", 1.0), (7, "node-kill", "a", 1.0)]
NETWORK = """
node = [{ name = "a" }, { name = "r1", relay_only = true }, { name = "b" }, { name = "r3", relay_only = true }]
link = [
  { ends = ["a", "r1"], kbps = 20000.0, swing = 0.0 },
  { ends = ["r1", "b"], kbps = 20000.0, swing = 0.0 },
  { ends = ["b", "r3"], kbps = 20000.0, swing = 0.0 },
  { ends = ["r3", "a"], kbps = 20000.0, swing = 0.0 },
]
"""
HANGING_SYNC = """
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int hang(long call, int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *data = readlink(link, path, 4000) > 0 ? strstr(path, "/data/") : 0;
    if (data) for (strcpy(data, "/hang"); access(path, F_OK) == 0;) usleep(1000);
    return syscall(call, file);
}
int fsync(int file) { return hang(SYS_fsync, file); }
int fdatasync(int file) { return hang(SYS_fdatasync, file); }
"""


def hang_disks(nodes: Path) -> None:
    """The load begins 5 or 6 s after the nodes do."""
    while not (nodes / "a" / "node.log").exists():
        time.sleep(0.05)
    for name in "ab":
        time.sleep(13)
        (nodes / name / "hang").touch()
        time.sleep(1)
        (nodes / name / "hang").unlink()


def main() -> None:
    program, folder = sys.argv[1], Path(sys.argv[2])
    capacity = float(sys.argv[3]) if sys.argv[3:] else None
    hangs = sys.argv[4:] == ["hang"]
    kinds = {"": FAULTS, "stall": STALLS, "again": AGAIN, "hang": []}
    faults = kinds["".join(sys.argv[4:])] if capacity else []
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "network.toml").write_text(NETWORK)
    (folder / "scenario.toml").write_text(
        f'network = "network.toml"\nhead_start_s = 3\nduration_s = {26 if capacity else 8}\n'
        f'traffic = [{{ from = "a", to = "b", pairs = {PAIRS}, rekey_hz = {0.7 * (capacity or 30_000) / PAIRS} }}]\n'
        + "".join(
            f'[[fault]]\nat_s = {at}\nkind = "{kind}"\nnode = "{node}"\nfor_s = {for_s}\n'
            for at, kind, node, for_s in faults
        )
    )
    cores = sorted(os.sched_getaffinity(0))
    each = len(cores) // 8
    command = [program, "drill", str(folder / "scenario.toml"), "--json", "--no-proxy"]
    command += ["--standbys", "--idempotent", f"--threads={4 * each}"]
    command += [f"--dir={folder / 'net'}", f"--history={folder / 'history.csv'}"]
    command += [] if capacity else ["--closed-loop"]
    for place, name in enumerate(MACHINES):
        own = cores[place * each : (place + 1) * each]
        command.append(f"--pin={name}={','.join(map(str, own))}")
    if hangs:
        library = str(folder / "hang.so")
        compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
        subprocess.run(compiler, input=HANGING_SYNC, text=True, check=True)
        os.environ["LD_PRELOAD"] = f"{library} {os.getenv('LD_PRELOAD', '')}"
        nodes = folder / "net" / "nodes"
        threading.Thread(target=hang_disks, args=[nodes], daemon=True).start()
    os.sched_setaffinity(0, cores[4 * each :])
    text = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    (folder / "report.json").write_bytes(text)
    report = json.loads(text)
    if not capacity:
        print(round(report["rekeys"]["served"] / report["duration_s"]))
        return
    with (folder / "history.csv").open() as file:
        rekeys = [
            (float(it["due_s"]), it["outcome"], float(it["wait_ms"] or 0))
            for it in csv.DictReader(file)
        ]

    def between(start: float, end: float) -> str:
        """Missed, refused, and the longest wait in ms."""
        part = [it for it in rekeys if start - 0.2 <= it[0] < end - 0.2]
        missed = [it[1] for it in part if it[1] != "served"]
        longest = max((it[2] for it in part), default=0)
        return f"{len(missed)}/{missed.count('refused')}/{longest:.0f}"

    print(f"all {between(0, 99)} of {len(rekeys)}, before {between(0, 3)}", end="")
    for at, kind, node, for_s in faults:
        print(
            f" | {kind[5:]} {node} {for_s:g} s {between(at, at + 1)}, back {between(at + 1, at + 6)}",
            end="",
        )
    if hangs:
        print(f" | hang a {between(3, 15)} | hang b {between(15, 99)}", end="")
    print()


if __name__ == "__main__":
    main()
