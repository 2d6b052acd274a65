"""The verdict on one run, and where its time went."""

import csv
import json
import math
import re
import shutil
import subprocess
import tomllib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

from .bare import SLEEP_S
from .host import WARM_S
from .prepare import Table

# A probe that took this much longer than usual shows that its machine, disk or line stalled.
STALL_MS = 3


class Rekey(NamedTuple):
    due_s: float
    wait_ms: float
    ends: tuple[str, str]
    outcome: str
    generator: str


def spread(values: Iterable[float], shares: tuple[float, ...] = (0.5, 0.9, 1)) -> str:
    ordered = sorted(values) or [math.nan]
    return " / ".join(f"{ordered[int(share * (len(ordered) - 1))]:.2f}" for share in shares)


def waits(values: Iterable[float]) -> str:
    return spread(values, (0.5, 0.9, 0.99, 0.999, 1))


class Run:
    def __init__(self, scenario: Path, results: Path) -> None:
        self.results, self.case = results, tomllib.loads(scenario.read_text())
        self.plan, self.end_s = json.loads((scenario.parent / "plan.json").read_text()), self.case["duration_s"]
        self.hosts = {Path(self.plan["bundles"].get(host, host)).name: host for host in self.plan["peers"]}
        paths = {name: results / host / "record.json" for name, host in self.hosts.items()}
        self.records: dict[str, Table] = {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}
        self.machines = [name for name, it in self.records.items() if it["events"]]
        self.of_sites = [name for name in self.machines if name.removesuffix(".standby") + ".standby" in self.hosts]
        self.rekeys = sorted(
            Rekey(float(row[0]), float(row[6]), (row[2], row[3]), row[5], path.parent.name)
            for path in results.glob("*/history.csv") for row in csv.reader(path.open()) if row[0] != "due_s"
        )  # fmt: skip
        self.warm = [it for it in self.rekeys if it.due_s >= WARM_S]
        self.grown = {name: self.growth(name) for name in self.machines}
        self.total = defaultdict[str, float](float)
        for grown in self.grown.values():
            for metric, value in grown.items():
                self.total[metric] += value

    def growth(self, name: str) -> dict[str, float]:
        first, last = (self.records[name]["metrics"] + [{}, {}])[:2]
        return {metric: value - first.get(metric, 0) for metric, value in last.items()}

    def probed(self, kind: str, names: Iterable[str], from_s: float, to_s: float) -> list[float]:
        return [ms for name in names for at_s, ms in self.records[name]["bare"][kind] if from_s <= at_s < to_s]

    def of_rekeys(self) -> None:
        print("Outcomes:", dict(Counter(it.outcome for it in self.rekeys)), "Hosts with no record:", set(self.hosts) - set(self.records))
        print("Waits, p50 / 90 / 99 / 99.9 / longest:", waits(it.wait_ms for it in self.rekeys), "Warm:", waits(it.wait_ms for it in self.warm))
        by_site, firsts = defaultdict[str, list[float]](list), [it.wait_ms for it in self.rekeys if it.due_s < 1]
        for rekey in self.warm:
            for end in rekey.ends:
                by_site[end].append(rekey.wait_ms)
        print(f"Warm mean: {fmean(it.wait_ms for it in self.warm):.2f}. The first second: {waits(firsts)}")
        print("Sites' medians:", spread(map(median, by_site.values())))
        for site in sorted(by_site, key=lambda it: -median(by_site[it]))[:3] + sorted(by_site, key=lambda it: -len(by_site[it]))[:2]:
            names = [it for it in (site, f"{site}.standby") if it in self.records]
            bare = {kind: round(median(self.probed(kind, names, 0, self.end_s) or [0]), 2) for kind in ("exchange", "sync")}
            used = [{key: round(value, 2) for key, value in self.cores(name).items()} for name in names]
            print(f"  {site}: {len(by_site[site]) / (self.end_s - WARM_S):.0f} calls/s, {waits(by_site[site])}; bare {bare}; cores {used}")
        missed = [it for it in self.rekeys if it.outcome != "served"]
        print("Missed, by second:", Counter(int(it.due_s) for it in missed).most_common(12))
        print("Missed, by site:", Counter(end for it in missed for end in it.ends).most_common(8))
        reports = [json.loads(path.read_text()) for path in self.results.glob("*/load.json")]
        found, single = sum((Counter(it["violation_counts"]) for it in reports), Counter[str]()), sum(it["rekeys"]["single_path"] for it in reports)
        print(f"The generators' own violations: {dict(found)}. Keys marked as over one path: {single}")
        loads, causes = [it["generator"] for it in reports], Counter[str]()
        for load in loads:
            causes.update({cause: it["rekeys"] for cause, it in load["causes"].items()})
        print("Generators' lag:", *(f"{key} {spread(it[key] for it in loads)};" for key in ("lag_p50_ms", "lag_p999_ms")), causes.most_common(8))
        print("Calls over 200 ms:", sum(it["calls"]["slow"] for it in loads), "Longest:", max(it["calls"]["longest_ms"] for it in loads))

    def of_bare(self) -> None:
        for kind in "sync", "echo", "exchange":
            busy = self.probed(kind, self.of_sites, WARM_S, self.end_s)
            print(f"Bare {kind}: before the load {waits(self.probed(kind, self.of_sites, -8, -1))}; under it {waits(busy)}, mean {fmean(busy):.2f}")
        print("Bare exchange from the generators:", waits(self.probed("exchange", self.plan["loads"], WARM_S, self.end_s)))

    def bounds(self, of_sum: str) -> str:
        """The buckets of a histogram that hold its median, its p90 and its p99."""
        prefix, count = of_sum.replace("_sum", "_bucket").removesuffix("}"), self.total[of_sum.replace("_sum", "_count")]
        buckets = sorted((1e3 * float(it.split('"')[-2]), below) for it, below in self.total.items() if it.startswith(prefix))
        return "at most " + " / ".join(f"{min((ms for ms, below in buckets if below >= share * count), default=math.inf):g}" for share in (0.5, 0.9, 0.99))

    def of_stages(self) -> None:
        for call in "enc_keys", "dec_keys", "passed_on":
            calls = self.total[f'wait_seconds_count{{call="{call}"}}'] or len(self.warm)
            inside_s = self.total[f'wait_seconds_sum{{call="{call}"}}']
            print(f"{call}: {calls:.0f} calls, mean {1e3 * inside_s / calls:.2f} ms in the node")
            for metric in [it for it in self.total if it.startswith(f'call_stage_seconds_sum{{call="{call}"')]:
                count = metric.replace("_sum", "_count")
                means = spread(1e3 * it[metric] / it[count] for it in self.grown.values() if it.get(count, 0) > 0)
                stage, share = metric.split('"')[3], self.total[count] / calls
                print(f"  {stage}: {1e3 * self.total[metric] / calls:.3f} ms a call, in {share:.1%} of them; machines' means {means}; {self.bounds(metric)}")
        for family in "sync_seconds", "wake_lateness_seconds", "round_trip_seconds":
            seconds, times = (sum(value for metric, value in self.total.items() if metric.startswith(family + it)) for it in ("_sum", "_count"))
            print(f"{family}: mean {1e3 * seconds / max(times, 1):.2f} ms, {times / len(self.warm):.2f} a rekey")
        for metric in "messages_sent_total", "message_sent_bytes_total", "cpu_seconds_total", "shipments_total", "urgent_shipments_total":
            print(f"{metric}: {self.total[metric] / len(self.warm):.5f} a rekey", end="; ")
        print({metric: count for metric, count in self.total.items() if metric.startswith("refusals") and count})

    def cores(self, name: str) -> dict[str, float]:
        """Cores in use from WARM_S on. `rest` is the kernel's and other programs', which is mostly the network."""
        counts = [it for it in self.records[name]["counts"] if WARM_S <= it[0] <= self.end_s]
        ticks = 100 * max(1, counts[-1][0] - counts[0][0])
        cpu = [(after - before) / ticks for before, after in zip(counts[0][1], counts[-1][1], strict=True)]
        steps = [(before[2], after[2]) for before, after in pairwise(counts) if before[2] and after[2]]
        user, system = (sum(max(0, after[it] - before[it]) for before, after in steps) / ticks for it in (0, 1))
        return {"user": user, "system": system, "rest": sum(cpu[:3] + cpu[5:7]) - user - system, "stolen": cpu[7], "idle": sum(cpu[3:5])}

    def of_machines(self) -> None:
        active = [it for it in self.of_sites if self.grown[it].get("keys_issued_total")]
        groups = {"active": active, "standby": set(self.of_sites) - set(active), "relay": set(self.machines) - set(self.of_sites)}
        for group, names in (groups | {"load": self.plan["loads"], "links": set(self.records) - {*self.machines, *self.plan["loads"]}}).items():
            used = [self.cores(name) for name in names]
            disk = spread(self.grown.get(name, {}).get("sync_seconds_sum", 0) / (self.end_s - WARM_S) for name in names)
            print(f"{len(used)} {group}, cores:", *(f"{key} {spread(it[key] for it in used)};" for key in ("user", "system", "rest", "stolen", "idle")), "in syncs", disk)
        print("Processors:", Counter(str(it["processor"]) for it in self.records.values()))

    def of_tail(self) -> None:
        """How often a probe stalled beside a slow rekey, and beside a usual one. Only a sleep is always being timed."""
        stalls = defaultdict[str, list[tuple[float, float]]](list)
        for name, record in self.records.items():
            late = [(at_s + SLEEP_S, at_s + ms / 1e3) for at_s, ms in record["bare"]["sleep"] if ms >= 1e3 * SLEEP_S + STALL_MS]
            stalls[name.removesuffix(".standby")] += late
        for spans in stalls.values():
            spans.sort()

        def stalled(name: str, rekey: Rekey) -> bool:
            # Clocks differ a little.
            near = stalls[name][: bisect_left(stalls[name], (rekey.due_s + rekey.wait_ms / 1e3 + 0.02, 0))][-3:]
            return any(until_s >= rekey.due_s - 0.02 for _, until_s in near)

        ordered = sorted(self.warm, key=lambda it: it.wait_ms)
        for title, low, high in ("Usual", 0.495, 0.505), ("Slowest 1%", 0.99, 1), ("Slowest 0.1%", 0.999, 1):
            rekeys = ordered[int(low * len(ordered)) : int(high * len(ordered))]
            at_ends = fmean(any(stalled(end, it) for end in it.ends) for it in rekeys)
            anywhere = fmean(any(stalled(name, it) for name in (*it.ends, it.generator)) for it in rekeys)
            sites = [(site, round(count / len(rekeys), 2)) for site, count in Counter(end for it in rekeys for end in it.ends).most_common(4)]
            print(f"{title}: a sleep was late at one of its sites for {at_ends:.0%}, or there or at its generator for {anywhere:.0%}; {sites}")
        print("Longest late sleeps:", sorted(((round(1e3 * (b - a)), name, round(a, 1)) for name, it in stalls.items() for a, b in it if a > 0), reverse=True)[:8])

    def became_active(self, name: str) -> list[float]:
        lines = re.findall(r"^(\S+Z) .*this machine is now active", (self.results / self.hosts[name] / "log.txt").read_text(), re.MULTILINE)
        return [datetime.fromisoformat(it).timestamp() - self.records[name]["start"] for it in lines]

    def of_phases(self) -> None:
        starts, restarts, takeovers = list[tuple[float, str]](), list[tuple[float, str]](), []
        dues = [it.due_s for it in self.rekeys]
        for name in self.machines:
            events, site = self.records[name]["events"], name.removesuffix(".standby")
            for (at_s, what), (next_s, following) in zip(events, [*events[1:], (math.inf, "")], strict=True):
                if what == "started":
                    (starts if at_s < 0 else restarts).append((next_s - at_s if following == "ready" else math.inf, name))
                elif what == "struck":
                    # By the struck machine's clock.
                    times = [it - self.records[name]["skew_s"] - at_s for it in self.became_active(site if site != name else f"{site}.standby")]
                    near = [it for it in self.rekeys[bisect_left(dues, at_s - 0.1) : bisect_left(dues, at_s + 1)] if site in it.ends]
                    longest, missed = max((it.wait_ms for it in near), default=0), sum(it.outcome != "served" for it in near)
                    takeovers.append((round(1e3 * min((it for it in times if it > -0.01), default=math.inf), 1), longest, missed, name, round(at_s, 1)))
                elif what != "ready":
                    print(name, what)
        for title, spans in ("Start", starts), ("Restart", restarts):
            print(f"{title} until in step, s: {spread(it for it, _ in spans)}; the last: {[(round(it, 2), name) for it, name in sorted(spans)[-4:]]}")
        changes = sorted((round(it, 1), name) for name in self.of_sites for it in self.became_active(name) if 0 <= it <= self.end_s)
        print(f"{len(takeovers)} struck; machines became active {len(changes)} times", changes[:10] if not takeovers else "")
        if takeovers:
            print(f"Until the standby was active, ms: {spread(it[0] for it in takeovers)}; the site's longest wait: {spread(it[1] for it in takeovers)}")
            print(f"Missed at the struck site within 1 s: {sum(it[2] for it in takeovers)}. The worst:", sorted(takeovers, key=lambda it: -it[1])[:6])


def report(scenario: Path, results: Path) -> None:
    """Checks every key, and prints the figures. Times are in ms, and three figures are for half, 90% and the last."""
    for archive in results.glob("*.tar.xz"):
        shutil.unpack_archive(archive, results)
    subprocess.run(["keybraid", "check", scenario, "--no-shed", *results.glob("*/history.csv")], check=False)
    run = Run(scenario, results)
    for part in run.of_rekeys, run.of_bare, run.of_stages, run.of_machines, run.of_tail, run.of_phases:
        part()
