"""The checker's verdicts must agree with the promises."""

import csv
import json
from collections.abc import Callable
from pathlib import Path

from bugs.rig import Faults, bug, keybraid, must, scratch

SCENARIOS = Path(__file__).with_name("scenarios")
Row = dict[str, str]


def rewrite(history: Path, change: Callable[[Row], Row]) -> None:
    rows = list(csv.DictReader(history.read_text().splitlines()))
    with history.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(row | change(row) for row in rows)


@bug("T1", "open", "199 ms passed", seconds=5, cores=1)
def slow_refusals() -> Faults:
    """A refusal comes at once."""
    scenario, history = SCENARIOS / "early-refusal.toml", scratch() / "history.csv"
    keybraid("simulate", scenario, "--load", 1.5, "--history", history)
    must(keybraid("check", scenario, "--load", 1.5, history))
    rewrite(history, lambda row: {"wait_ms": "199"} if row["outcome"] == "refused" else {})
    if keybraid("check", scenario, "--load", 1.5, history).returncode == 0:
        yield "a run in which every refusal took 199 ms passed"


@bug("T1", "open", "were shed", seconds=5, cores=1)
def bulk_refused_with_key_in_hand() -> Faults:
    """The refusals are written into the history, so that mending the router does not hide the judge."""
    scenario, history = SCENARIOS / "bulk-full-reserves.toml", scratch() / "history.csv"
    keybraid("simulate", scenario, "--history", history)
    refusal = {"outcome": "refused", "wait_ms": "1", "key_id": "", "master_sha256": "", "slave_sha256": ""}
    rewrite(history, lambda row: refusal if int(row["pair"]) >= 546 else {})
    if shed := json.loads(keybraid("check", scenario, history, "--json").stdout)["rekeys"]["shed"]:
        yield f"{shed} rekeys were shed while the links held 22 times the demand"


@bug("T1", "open", "lost-with-both-disks", seconds=2, cores=1)
def keys_lost_to_a_copy() -> Faults:
    """Node 2 loses no disk in this seed, yet its acknowledged keys are lost."""
    if "lost-with-both-disks" in json.loads(keybraid("search", "--seed", 460000577, "--json").stdout)["excuses"]:
        yield "the loss was excused as lost-with-both-disks"
