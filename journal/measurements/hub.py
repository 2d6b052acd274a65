"""A hub with 11,000 members, each of which rekeys once a second, loses its active machine.

    python3 -m journal.measurements.hub [MEMBERS]

Each of the hub's machines has a quarter of the cores. The members live at 20 other sites. Half of the hub's callers
hold a connection to both machines, and the rest have too few open files for that.
"""

import csv
import json
import os
import sys
import time
from collections import Counter

from bugs.rig import KEYBRAID, Net
from bugs.rig.launch import up_from
from bugs.rig.machine import Machine

SITES, DURATION_S, KILL_AT_S, CONNECT_S = 20, 14, 5, 12


def write(net: Net, members: int) -> None:
    sites = [f"m{number}" for number in range(SITES)]
    kbps = 4 * 0.256 * members / SITES
    links = [("hub", site) for site in sites] + list(zip(sites, sites[1:] + sites[:1], strict=True))
    net.file.write_text(
        'name = "hub"\n[[node]]\nname = "hub"\nstandby = true\n'
        + "".join(f'[[node]]\nname = "{site}"\n' for site in sites)
        + "".join(f"[[link]]\nends = {json.dumps(ends)}\nkbps = {kbps}\n" for ends in links)
    )
    (net.root / "scenario.toml").write_text(
        f'network = "network.toml"\nseed = 1\nhead_start_s = 0\nduration_s = {DURATION_S}\n'
        + "".join(f'[[traffic]]\nfrom = "hub"\nto = "{site}"\npairs = {members // SITES}\n' for site in sites)
    )


def confine(machine: Machine, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{machine.pid}/task"):
        os.sched_setaffinity(int(thread), cores)


def main(members: int) -> None:
    cores, net = sorted(os.sched_getaffinity(0)), Net()
    quarter, scenario = len(cores) // 4, net.root / "scenario.toml"
    own, rest = {"hub": cores[:quarter], "hub.standby": cores[quarter : 2 * quarter]}, cores[2 * quarter :]
    write(net, members)
    # A machine counts its cores as it starts.
    os.sched_setaffinity(0, own["hub"])
    with up_from(net, "--scenario", scenario):
        os.sched_setaffinity(0, rest)
        for name in net.nodes:
            confine(net[name], own.get(name, rest))
        start = time.time() + CONNECT_S
        files = {"both": 2 * members - members // 4 + 300, "one": members + 300}
        for shard, (name, limit) in enumerate(files.items()):
            load = [KEYBRAID, "load", scenario, "--kit", net.dir / "load", "--json", "--threads", 4]
            part = ["--shard", f"{shard}/2", "--start-at", start, "--history", net.root / f"{name}.csv"]
            net.spawn(name, "prlimit", f"--nofile={limit}", *load, *part)
        time.sleep(start + KILL_AT_S - time.time())
        net.kill("hub" if net["hub"].is_active() else "hub.standby")
        print(f"killed at {time.time() - start:.2f} s")
        for name in files:
            net.others[name].wait(90)
            said = net.log(name)
            report = json.loads(said[said.index("{\n") :])
            waits, violations = report["wait_ms"], report["violations"]
            print(f"connected to {name}: median {waits['p50']:.1f} ms, longest {waits['max']:.0f}", end=", ")
            print(f"{report['rekeys']['missed']} missed, {len(violations)} violations", str(violations[:1])[:200])
            with (net.root / f"{name}.csv").open() as history:
                rows = csv.DictReader(line for line in history if not line.startswith("#"))
                missed = Counter((int(float(row["due_s"])), row["outcome"]) for row in rows if row["outcome"] != "served")
            print(" ", ", ".join(f"{second} s: {count} {how}" for (second, how), count in sorted(missed.items())))


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 11_000)
