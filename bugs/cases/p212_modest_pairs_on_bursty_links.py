"""A pair that asks for under half of its share is served 99% of the time."""

import csv

from bugs.rig import Faults, bug, keybraid, scratch

NETWORK = """node = [{ name = "a" }, { name = "p" }, { name = "q" }, { name = "b" }, { name = "c" }]
link = [{ ends = ["a", "p"], kbps = 30 }, { ends = ["a", "q"], kbps = 30 }, { ends = ["c", "p"], kbps = 30 },
  { ends = ["c", "q"], kbps = 30 }, { ends = ["p", "b"], kbps = 16 }, { ends = ["q", "b"], kbps = 14 }]"""
TRAFFIC = """traffic = [{ from = "a", to = "b", pairs = 2 },
  { from = "a", to = "b", pairs = 10, rekey_hz = 12 }, { from = "b", to = "c", pairs = 10, rekey_hz = 8 }]"""


@bug("P212", "open", "modest pairs were served", seconds=5, cores=1)
def with_a_burst_every_five_seconds() -> Faults:
    """In the simulator. The first two pairs ask for one key a second, and are due about five."""
    folder = scratch()
    (folder / "network.toml").write_text(NETWORK)
    (folder / "scenario.toml").write_text(f'network = "network.toml"\nburst_s = 5\nduration_s = 300\n{TRAFFIC}')
    keybraid("simulate", folder / "scenario.toml", "--history", folder / "history.csv")
    rekeys = csv.DictReader((folder / "history.csv").read_text().splitlines())
    outcomes = [it["outcome"] for it in rekeys if int(it["pair"]) < 2 and float(it["due_s"]) > 30]
    if (served := outcomes.count("served") / len(outcomes)) < 0.99:
        yield f"modest pairs were served {served:.0%} of the time"
