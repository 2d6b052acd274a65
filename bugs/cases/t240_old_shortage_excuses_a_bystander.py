"""The judge counts a refusal that stored key covers as a miss, whatever its pair lacked earlier in the run."""

import csv
import json

from bugs.rig import Faults, bug, keybraid, scratch, stage

NETWORK = """node = [{ name = "a" }, { name = "b" }, { name = "far" }]
link = [{ ends = ["a", "b"], kbps = 20.48, swing = 0.0 }, { ends = ["b", "far"], kbps = 15.36, swing = 0.0 }]"""
SCENARIO = """network = "network.toml"
seed = 1
head_start_s = 0
duration_s = 300
traffic = [{ from = "a", to = "b", pairs = 40 }, { from = "b", to = "far", pairs = 120 }]
"""
FIRST_CUT = '{ at_s = 0, kind = "link-cut", link = ["a", "b"], for_s = 150 }, '
LAST_CUT = '{ at_s = 230, kind = "link-cut", link = ["a", "b"], for_s = 70 }'
REFUSED = {"outcome": "refused", "wait_ms": "0.2", "key_id": "", "master_sha256": "", "slave_sha256": ""}


@bug("T240", "open", "needless refusals were shed", seconds=30, cores=1)
def beside_a_shortage_on_another_link(control: bool) -> Faults:
    """`far` is always short. Stored key serves `a` through the last cut, and its history is edited to refuse that."""
    folder = scratch()
    scenario, history = folder / "scenario.toml", folder / "history.csv"
    (folder / "network.toml").write_text(NETWORK)
    scenario.write_text(f"{SCENARIO}fault = [{'' if control else FIRST_CUT}{LAST_CUT}]")
    keybraid("simulate", scenario, "--history", history)

    def missed() -> int:
        return int(json.loads(keybraid("check", scenario, history, "--json").stdout)["rekeys"]["missed"])

    before = missed()
    rekeys = list(csv.DictReader(history.read_text().splitlines()))
    covered = [it for it in rekeys if it["from"] == "a" and float(it["due_s"]) >= 230]
    stage(len(covered) > 0 and all(it["outcome"] == "served" for it in covered), "stored key did not cover the cut")
    for rekey in covered:
        rekey.update(REFUSED)
    with history.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rekeys[0]))
        writer.writeheader()
        writer.writerows(rekeys)
    if (shed := len(covered) - (missed() - before)) > 0:
        yield f"{shed} of {len(covered)} needless refusals were shed"
