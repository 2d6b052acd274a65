"""The verdict on all the hosts' results."""

import csv
import json
import math
import shutil
import subprocess
import tomllib
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from itertools import accumulate
from pathlib import Path

from .prepare import Plan, keybraid
from .roles import FAR_KM

# A sleep, sync or echo that took this long shows that a machine or its network stalled.
STALL_MS = 60


def spread(values: Iterable[float]) -> str:
    ordered = sorted(values) or [math.nan]
    return " / ".join(f"{ordered[int(share * (len(ordered) - 1))]:.2f}" for share in (0.5, 0.9, 0.99, 1))


def report(folder: Path, results: Path) -> None:
    """Checks every answer, and times the revocations. Spreads are the median, p90, p99 and the most."""
    for archive in results.glob("*.tar.xz"):
        shutil.unpack_archive(archive, results)
    subprocess.run(keybraid("check", folder / "scenario.toml", "--standbys", "--no-shed", *results.glob("*/history.csv")), check=False)
    told = [line for path in results.glob("*/drill.txt") for line in path.open()]
    print("Kills:", sum(" killed " in line for line in told))
    print(*(line for line in told if " killed " not in line and " restarted " not in line), sep="", end="")
    of_misses(folder, results, *of_machines(results, Plan.read(folder).seconds))
    if (results / "changes.json").exists():
        of_revocations(results)


def of_machines(results: Path, seconds: int) -> tuple[dict[int, list[str]], dict[str, float]]:
    """Returns the stalls of each second, and the share of CPU that was stolen from each host."""
    stalls, busy, stolen = dict[int, list[str]](), [], dict[str, float]()
    for path in results.glob("*/machine.json"):
        probes = json.loads(path.read_text())
        first, *_, last = (counts for second, counts in probes.pop("cpu").items() if 0 <= int(second) < seconds)
        ticks = [after - before for before, after in zip(first, last, strict=True)]
        busy.append(1 - sum(ticks[3:5]) / sum(ticks))
        stolen[path.parent.name] = ticks[7] / sum(ticks)
        for kind, longest in probes.items():
            for second, ms in longest.items():
                if ms >= STALL_MS and 0 <= int(second) < seconds:
                    stalls.setdefault(int(second), []).append(f"{path.parent.name} {kind} {ms} ms")
    print(f"Share of a host's CPU in use: {spread(busy)}. Stolen: {spread(stolen.values())}. Seconds with a stall: {len(stalls)}")
    return stalls, stolen


def of_misses(folder: Path, results: Path, stalls: dict[int, list[str]], stolen: dict[str, float]) -> None:
    most_stolen, by_stolen = dict[str, float](), Counter[tuple[str, bool]]()
    for host, _, bundle in (line.split("\t") for line in (folder / "net/bundles.tsv").read_text().splitlines()):
        node = Path(bundle).name.removesuffix(".standby")
        most_stolen[node] = max(most_stolen.get(node, 0), stolen.get(host, 0))
    places = {it["name"]: it["at_km"] for it in tomllib.loads((folder / "network.toml").read_text())["node"]}
    killed = {int(it["at_s"]): it["node"] for it in tomllib.loads((folder / "scenario.toml").read_text())["fault"]}
    asked, missed = Counter[str](), dict[tuple[str, int], list[dict[str, str]]]()
    for path in results.glob("*/history.csv"):
        for row in csv.DictReader(path.open()):
            kind = "far" if math.dist(places[row["from"]], places[row["to"]]) >= FAR_KM else "local"
            asked[f"{kind} {row['outcome']}"] += 1
            if kind == "local":
                most = max(most_stolen[row["from"]], most_stolen[row["to"]], stolen[path.parent.name])
                by_stolen["under 10%" if most < 0.1 else "10% to 20%" if most < 0.2 else "more", row["outcome"] == "served"] += 1
            if row["outcome"] != "served":
                missed.setdefault((kind, int(float(row["due_s"]))), []).append(row)
    print(sorted(asked.items()))
    print("Local rekeys, by the most CPU stolen from their five machines, and by whether they were served:", sorted(by_stolen.items()))
    for kind in "local", "far":
        worst = sorted(((second, rows) for (of, second), rows in missed.items() if of == kind), key=lambda it: -len(it[1]))
        print(f"{len(worst)} seconds had {kind} misses, and {sum(len(rows) for second, rows in worst if second in stalls)} misses fell in a stall's.")
        for second, rows in worst[:15]:
            nodes = Counter(row[end] for row in rows for end in ("from", "to")).most_common(3)
            print(f"  {second} s: {len(rows)}, at {nodes}; {killed.get(second)} was killed;", *stalls.get(second, [])[:3])


def of_revocations(results: Path) -> None:
    changes = json.loads((results / "changes.json").read_text())
    machines = [reached for path in results.glob("*/editions.json") for reached in json.loads(path.read_text()).values()]
    machines = [(list(accumulate((number for number, _ in it), max)), [ms / 1e3 for _, ms in it] + [math.inf]) for it in machines]
    shares, first_line = {share: list[float]() for share in (0, 0.5, 0.99, 1)}, 0
    for last_line, edition, _ in changes["saved"]:
        times = sorted(at_s[bisect_left(numbers, edition)] for numbers, at_s in machines)
        for share, waits in shares.items():
            held_s = times[math.ceil(share * (len(times) - 1))]
            waits.extend(held_s - at_s for at_s, line in changes["lines"][first_line:last_line] if line.startswith("revoke"))
        first_line = last_line
    print(f"{first_line} of {len(changes['lines'])} changes were saved, in {len(changes['saved'])} batches, with {len(shares[0])} revocations.")
    for share, waits in shares.items():
        print(f"  Seconds until {share:.0%} of {len(machines)} machines, dead ones too, held one: {spread(waits)}; {sum(it > 1 for it in waits)} over 1")
    served = [(at_s, calls) for at_s, calls in changes["calls"] if any(status == 200 for _, _, status in calls)]
    last = [max(sent_s for sent_s, _, status in calls if status == 200) - at_s for at_s, calls in served]
    print(f"  Seconds until the last call that was served, for {len(served)} of {len(changes['calls'])} callers: {spread(last)}")
