"""Changes of role, and the local misses by which of a rekey's hosts were slow at the time."""

import csv
import json
import math
import tomllib
from bisect import bisect
from collections import Counter, defaultdict
from datetime import datetime
from functools import cache
from pathlib import Path

from .prepare import DOWN_S, Plan

# A round trip of 3 ms, from which the checker calls a pair far.
FAR_KM = 300
# A host is slow in a second in which it overslept, synced or echoed for this long.
SLOW_MS = 30


def partner(machine: str) -> str:
    return machine.removesuffix(".standby") if machine.endswith(".standby") else f"{machine}.standby"


def roles(folder: Path, results: Path, start: float) -> None:
    """Run it after `report`, which unpacks the results."""
    plan = Plan.read(folder)
    rows = [line.split("\t") for line in (folder / "net/bundles.tsv").read_text().splitlines()]
    host_of = {Path(bundle).name: host for host, _, bundle in rows}
    echoed_by = {host: region[(place + 1) % len(region)] for region in plan.regions for place, host in enumerate(region)}
    probes = {path.parent.name: json.loads(path.read_text()) for path in results.glob("*/machine.json")}
    places = {it["name"]: it["at_km"] for it in tomllib.loads((folder / "network.toml").read_text())["node"]}
    kills = defaultdict[str, list[float]](list)
    for fault in tomllib.loads((folder / "scenario.toml").read_text())["fault"]:
        kills[fault["node"]].append(fault["at_s"])

    @cache
    def is_slow_in(host: str, second: int) -> bool:
        sleep, sync, sent, answered = (
            probes[name][kind].get(str(second), math.inf)
            for name, kind in ((host, "sleep"), (host, "sync"), (host, "echo"), (echoed_by[host], "echo"))
        )
        return bool(max(sleep - 10, sync, min(sent, answered)) >= SLOW_MS)

    def is_slow(host: str, at_s: float) -> bool:
        return any(is_slow_in(host, int(max(0, at_s + more))) for more in (-0.3, 0, 0.2))

    def was_killed(node: str, at_s: float) -> bool:
        return any(-0.2 < at_s - killed < DOWN_S + 1.5 for killed in kills[node])

    actives, counts = defaultdict[str, list[tuple[float, str]]](list), Counter[str]()
    for line in (line for path in results.glob("*/logs.txt") for line in path.open() if " this machine " in line):
        machine, time, _, text = line.strip().split(None, 3)
        at_s, node = datetime.fromisoformat(time).timestamp() - start, machine.removesuffix(".standby")
        is_counted = 0 <= at_s < plan.seconds and partner(machine) in host_of
        counts["standbys dropped"] += is_counted and text.endswith("without its standby")
        if text.endswith("is now active"):
            actives[node].append((at_s, machine))
            if is_counted:
                why = "a kill" if was_killed(node, at_s) else "a slow host" if is_slow(host_of[partner(machine)], at_s) else "neither"
                counts[f"takeovers after {why}"] += 1
    for changes in actives.values():
        changes.sort()
    counts["unanswered calls"] = sum(
        int(line.split()[0].replace(",", "")) for path in results.glob("*/load.txt") for line in path.open() if "_keys: no answer" in line
    )
    print(dict(counts))

    asked, missed = Counter[str](), Counter[str]()
    for path in results.glob("*/history.csv"):
        for row in csv.DictReader(path.open()):
            at_s, nodes = float(row["due_s"]), (row["from"], row["to"])
            if math.dist(*(places[node] for node in nodes)) >= FAR_KM:
                continue
            active = [actives[node][max(0, bisect(actives[node], (at_s, "")) - 1)][1] for node in nodes]
            if any(was_killed(node, at_s) for node in nodes):
                kind = "beside a kill"
            elif is_slow(path.parent.name, at_s) or any(is_slow(host_of[it], at_s) for it in active):
                kind = "the caller's or an active machine's host was slow"
            elif any(is_slow(host_of[partner(it)], at_s) for it in active):
                kind = "only a standby's host was slow"
            else:
                kind = "no host was slow"
            asked[kind] += 1
            missed[kind] += row["outcome"] != "served"
    for kind, count in sorted(asked.items()):
        print(f"{kind}: {missed[kind]:,} of {count:,} missed, {missed[kind] / count:.2%}")
