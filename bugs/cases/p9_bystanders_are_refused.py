"""In an overload, only flows that need a scarce link may be refused."""

import json

from bugs.rig import Faults, bug, keybraid, must, scratch


@bug("P9", "open", "no shortage explains", seconds=60, cores=1)
def in_a_long_overload() -> Faults:
    scenario = scratch() / "scenario.toml"
    options = ["--nodes", 30, "--seed", 51, "--supply", 0.85, "--duration-s", 400, "--head-start-s", 10]
    must(keybraid("generate", "grid", *options, "--dir", scenario.parent))
    report = json.loads(keybraid("simulate", scenario, "--json", timeout=300).stdout)
    if missed := sum(row["missed"] for row in report["refused"]):
        yield f"no shortage explains {missed} refusals"
