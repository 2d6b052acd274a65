#!/usr/bin/env python3
"""Sums up a drill's takeovers, from its `--json` report and its `--history`.

    takeover_drill.py REPORT HISTORY

For each fault it gives the misses and the longest wait while the machine is down, and in the second after its return.
"""

import csv
import json
import sys
from pathlib import Path


def main() -> None:
    report = json.loads(Path(sys.argv[1]).read_text())
    rows = csv.DictReader(Path(sys.argv[2]).read_text().splitlines())
    rekeys = [
        (float(it["due_s"]), it["outcome"] != "served", float(it["wait_ms"] or 0))
        for it in rows
    ]

    def between(start: float, end: float) -> str:
        part = [it for it in rekeys if start <= it[0] < end]
        return (
            f"{sum(it[1] for it in part)}/{max((it[2] for it in part), default=0):.0f}"
        )

    faults, generator, cpu = (
        report["faults"],
        report["generator"],
        report["resources"]["cpu"],
    )
    print(
        "missed",
        report["rekeys"]["missed"],
        "of",
        report["rekeys"]["asked"],
        report["wait_ms"],
    )
    print(
        "takeovers",
        len(report["takeovers"]),
        "violations",
        report["violation_counts"],
        report["refusal_reasons"],
    )
    print(
        "generator's lag",
        generator["lag_max_ms"],
        {name: it["rekeys"] for name, it in generator["causes"].items()},
    )
    print(
        "misses/ms before the faults",
        between(0, 1),
        between(1, faults[0]["at_s"] - 0.2),
    )
    ends = [
        (it["at_s"], it["at_s"] + it["for_s"])
        for it in faults
        if it["at_s"] < report["duration_s"]
    ]
    print("while down", *(between(start - 0.2, end) for start, end in ends))
    print("on return", *(between(end, end + 0.8) for _, end in ends))
    for part in ("nodes", "proxy", "generator"):
        print(part, *(f"{it[part]:.1f}" for it in cpu[:26]))


if __name__ == "__main__":
    main()
