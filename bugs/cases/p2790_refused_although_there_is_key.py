"""Simulated pairs that are refused although there is key for them. Each control leaves its trigger out."""

import csv
import json
import statistics
from collections import defaultdict
from pathlib import Path

from bugs.rig import Faults, bug, keybraid, scratch, stage

Rekey = dict[str, str]


def simulated(name: str, control: bool, from_s: float = 0) -> list[Rekey]:
    """The rekeys that were due from then on."""
    scenario = Path(__file__).parent / "scenarios" / name / ("control.toml" if control else "scenario.toml")
    history = scratch() / "history.csv"
    report = json.loads(keybraid("simulate", scenario, "--json", "--history", history, timeout=300).stdout)
    stage(not report["violations"], report["violations"])
    with history.open() as file:
        return [it for it in csv.DictReader(file) if float(it["due_s"]) >= from_s]


def unserved(rekeys: list[Rekey]) -> int:
    return sum(it["outcome"] != "served" for it in rekeys)


def all_are_served(rekeys: list[Rekey]) -> Faults:
    if refused := unserved(rekeys):
        yield f"{refused} of {len(rekeys)} rekeys are refused"


@bug("P2790", "open", "quiet rekeys", seconds=10)
def quiet_pairs_beside_critical_ones(control: bool) -> Faults:
    """Pairs of sites that ask for under half of what a greedy one gets are served 99% of the time."""
    rekeys, stocks = simulated("p2790", control), defaultdict[tuple[str, str], list[Rekey]](list)
    for it in rekeys:
        if float(it["due_s"]) >= 30 and it["priority"] == "normal":
            stocks[it["from"], it["to"]].append(it)
    share = statistics.median(len(its) - unserved(its) for its in stocks.values() if len(its) >= 80)
    quiet = [it for its in stocks.values() if len(its) < share / 2 for it in its]
    if unserved(quiet) > len(quiet) / 100:
        yield f"{unserved(quiet)} of {len(quiet)} quiet rekeys are refused"
    yield from all_are_served([it for it in rekeys if it["priority"] == "critical"])


@bug("P2791", "open", "are refused", seconds=10)
def from_15_s_after_a_rush(control: bool) -> Faults:
    return all_are_served(simulated("p2791", control, from_s=85.001))


@bug("P2792", "open", "are refused", seconds=5)
def bulk_beside_an_unwanted_path(control: bool) -> Faults:
    return all_are_served(simulated("p2792", control))


@bug("P2793", "open", "modest rekeys", seconds=10)
def modest_pairs_with_large_keys(control: bool) -> Faults:
    """The six modest pairs come first, and may lose one rekey."""
    modest = [it for it in simulated("p2793", control, from_s=30) if int(it["pair"]) < 6]
    if unserved(modest) > 1:
        yield f"{unserved(modest)} of {len(modest)} modest rekeys are refused"


@bug("P2795", "open", "served late", seconds=5)
def a_shortage_on_long_lines(control: bool) -> Faults:
    """A call is served in time, or refused within 100 ms."""
    rekeys = simulated("p2795", control, from_s=10)
    late = sum(it["outcome"] == "late" for it in rekeys)
    slow = sum(it["outcome"] == "refused" and float(it["wait_ms"]) > 100 for it in rekeys)
    if late or slow:
        yield f"{late} are served late, and {slow} refused after over 100 ms"


@bug("P2796", "open", "are refused", seconds=5)
def bulk_with_full_links(control: bool) -> Faults:
    return all_are_served(simulated("p2796", control))
