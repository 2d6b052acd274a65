"""Whenever surviving path supply exceeds demand, requests are served. Each scenario's file says what it sets up."""

import json
from pathlib import Path
from typing import Any

from bugs.rig import Faults, bug, keybraid


def refused_rows(name: str, load: float = 1) -> list[dict[str, Any]]:
    scenario = Path(__file__).with_name("scenarios") / f"{name}.toml"
    report = keybraid("simulate", scenario, "--load", str(load), "--json", timeout=300)
    return list(json.loads(report.stdout)["refused"])


def refusals(name: str, ample_from_s: int = 0) -> Faults:
    for row in refused_rows(name):
        if row["last_s"] >= ample_from_s:
            yield f"{row['priority']} was refused {row['refused']} times at {row['sites']}, until {row['last_s']:.0f} s"


@bug("P7", "fixed", "bulk was refused", seconds=5, cores=1)
def bulk_after_a_rush() -> Faults:
    yield from refusals("bulk-after-rush", ample_from_s=110)


@bug("P7", "fixed", "bulk was refused", seconds=5, cores=1)
def bulk_after_a_rush_on_halves() -> Faults:
    yield from refusals("bulk-after-rush-on-halves", ample_from_s=130)


@bug("P7", "fixed", "refused too early", seconds=5, cores=1)
def early_refusal() -> Faults:
    """This shortage is true, but refusals must not begin sooner than the checker allows."""
    for load in (0.98, 0.99, 1):
        for row in refused_rows("early-refusal", load):
            if row["missed"]:
                yield f"{row['missed']} rekeys were refused too early at {row['sites']}, at a load of {load}"
