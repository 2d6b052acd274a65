"""Prints each JSON report of `drill`, `bench --reports` or `simulate` as one line.

Waits are the median, p99, p99.9 and the longest. Cores are those of all nodes, and of the busiest.
With --terse, a line has only rekeys a second, misses, the median wait, p99 and the nodes' cores.
"""

import json
import sys
from pathlib import Path
from typing import Any


def line(report: dict[str, Any]) -> str:
    rekeys, wait = report["rekeys"], report["wait_ms"]
    parts = [
        f"{rekeys['served'] / report['duration_s']:.0f}/s",
        f"miss {rekeys['missed']}/{rekeys['asked']}",
        f"ms {wait['p50']:.2f},{wait['p99']:.1f},{wait['p999']:.1f},{wait['max']:.0f}",
    ]
    if warm := report.get("kinds", {}).get("near_warm"):
        parts.append(f"warm {warm['wait_ms']['p999']:.1f}")
    parts += [f"{name} {rekeys[name]}" for name in ("refused", "failed", "shed", "excused") if rekeys.get(name)]
    if used := report.get("resources"):
        parts.append(f"cores {used['nodes']['cores']:.2f},{used['node_cores']['max']:.2f}")
        if syncs := used.get("sync_ms"):
            parts.append(f"sync {syncs['median']:.1f}")
        parts.append(f"MB {used['node_memory_mb']['median']:.0f}")
    if generator := report.get("generator"):
        parts.append(f"lag {generator['lag_max_ms']:.0f}")
    if report.get("takeovers"):
        parts.append(f"takeovers {len(report['takeovers'])}")
    if over := report.get("overload"):
        calls = report["generator"]["calls"]
        critical = [unmet.split()[0] for unmet in over["unmet"] if "critical" in unmet]
        parts.append(f"{over['served_share']:.0%} of {over['capacity']:.0f} slow {calls['slow']}/{calls['made']}")
        parts.append(f"critical refused {critical[0] if critical else 0}")
    if report["violations"]:
        parts.append(f"VIOLATIONS {report['violation_counts']} {str(report['violations'][0])[:120]}")
    return " ".join(parts)


def terse_line(report: dict[str, Any]) -> str:
    rekeys, wait = report["rekeys"], report["wait_ms"]
    parts = [f"{rekeys['served'] / report['duration_s']:.0f} {rekeys['missed']} {wait['p50']:.3g} {wait['p99']:.0f}"]
    if used := report.get("resources"):
        parts.append(f"{used['nodes']['cores']:.2f}")
    if over := report.get("overload"):
        parts.append(f"{over['served_share']:.0%} of {over['capacity']:.0f} slow {report['generator']['calls']['slow']}")
        parts.append(f"critical {over['critical_missed']}")
    if report.get("violations"):
        parts.append(f"VIOLATIONS {report['violation_counts']}")
    return " ".join(parts)


if __name__ == "__main__":
    is_terse = sys.argv[1:2] == ["--terse"]
    for path in map(Path, sys.argv[1 + is_terse :]):
        text = path.read_text()
        print(path.stem, (terse_line if is_terse else line)(json.loads(text)) if text else "NO REPORT")
