"""A pair that asks for under half of its share is served 99% of the time."""

import csv

from bugs.rig import Faults, bug, keybraid, scratch

NETWORK = """node = [{ name = "a" }, { name = "p" }, { name = "q" }, { name = "b" }, { name = "c" }]
link = [{ ends = ["a", "p"], kbps = 30 }, { ends = ["a", "q"], kbps = 30 }, { ends = ["c", "p"], kbps = 30 },
  { ends = ["c", "q"], kbps = 30 }, { ends = ["p", "b"], kbps = 16 }, { ends = ["q", "b"], kbps = 14 }]"""
TRAFFIC = """traffic = [{ from = "a", to = "b", pairs = 2 },
  { from = "a", to = "b", pairs = 10, rekey_hz = 12 }, { from = "b", to = "c", pairs = 10, rekey_hz = 8 }]"""


def worst_of_five_seeds(least: float) -> Faults:
    """In the simulator. The first two pairs ask for one key a second, and are due about five."""
    folder = scratch()
    (folder / "network.toml").write_text(NETWORK)
    (folder / "scenario.toml").write_text(
        f'network = "network.toml"\nburst_s = 5\nduration_s = 300\n{TRAFFIC}'
    )
    for seed in range(5):
        history = folder / f"history-{seed}.csv"
        keybraid(
            "simulate", folder / "scenario.toml", "--seed", seed, "--history", history
        )
        rekeys = csv.DictReader(history.read_text().splitlines())
        outcomes = [
            it["outcome"]
            for it in rekeys
            if int(it["pair"]) < 2 and float(it["due_s"]) > 30
        ]
        if (served := outcomes.count("served") / len(outcomes)) < least:
            yield f"modest pairs were served {served:.1%} of the time"


@bug("P212", "fixed", seconds=15, cores=1)
def with_a_burst_every_five_seconds() -> Faults:
    yield from worst_of_five_seeds(0.99)
