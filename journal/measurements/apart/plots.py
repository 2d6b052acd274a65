"""Draws the manual's two plots from runs that `report` has unpacked. It needs matplotlib.

    python3 -m journal.measurements.apart.plots load OUT.svg SCENARIO RESULTS [SCENARIO RESULTS]...
    python3 -m journal.measurements.apart.plots takeover OUT.svg SCENARIO RESULTS SITE
"""

import sys
from pathlib import Path
from statistics import fmean, quantiles

from matplotlib import pyplot

from .report import Run

LATE_MS = 200
AROUND_S = -0.4, 0.8


def of_load(*paths: str) -> None:
    rows = []
    for scenario, results in zip(paths[::2], paths[1::2], strict=True):
        run = Run(Path(scenario), Path(results))
        waits = quantiles((it.wait_ms for it in run.rekeys if it.outcome in ("served", "late")), n=100)
        rows.append((len(run.rekeys) / run.end_s, waits[49], waits[98], 100 * fmean(it.outcome != "served" for it in run.rekeys)))
    rates, medians, slowest, missed = zip(*sorted(rows), strict=True)
    _, (left, right) = pyplot.subplots(1, 2)
    left.plot(rates, medians, "o-", label="median")
    left.plot(rates, slowest, "o-", label="p99")
    left.axhline(LATE_MS, linestyle="--", color="grey", label="the promise")
    left.set(title="Wait for a key", xlabel="rekeys asked per second", ylabel="ms", xlim=0, ylim=0)
    left.legend()
    right.plot(rates, missed, "o-", color="tab:red")
    right.set(title="Rekeys late or refused", xlabel="rekeys asked per second", ylabel="%", xlim=0, ylim=0)


def of_takeover(scenario: str, results: str, site: str) -> None:
    run = Run(Path(scenario), Path(results))
    at_s = next(it["at_s"] for it in run.case["fault"] if it["node"] == site)
    near = [it for it in run.rekeys if site in it.ends and AROUND_S[0] <= it.due_s - at_s <= AROUND_S[1]]
    _, plot = pyplot.subplots()
    for outcome, colour in ("served", "tab:blue"), ("late", "tab:orange"), ("refused", "tab:red"), ("failed", "black"):
        if points := [(1e3 * (it.due_s - at_s), it.wait_ms) for it in near if it.outcome == outcome]:
            plot.plot(*zip(*points, strict=True), ".", markersize=4, color=colour, label=f"{outcome}: {len(points)}")
    plot.axhline(LATE_MS, linestyle="--", color="grey", label="the promise")
    plot.set(title="Each rekey of a site whose active machine is killed", xlabel="when it was due, ms after the kill", ylabel="wait, ms", ylim=0)
    plot.legend(loc="upper right")


if __name__ == "__main__":
    pyplot.rcParams.update({"svg.fonttype": "none", "figure.figsize": (9, 3.4), "figure.constrained_layout.use": True})
    kind, out, *rest = sys.argv[1:]
    (of_load if kind == "load" else of_takeover)(*rest)
    pyplot.savefig(out, metadata={"Date": None, "Creator": None})
