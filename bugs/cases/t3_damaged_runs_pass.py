"""`check` and `load` give FAIL for any miss or broken promise, and refuse histories that lack rekeys (docs/testing.md)."""

import csv
from pathlib import Path

from bugs.rig import Faults, Net, bug, diamond, keybraid, must, scratch, stage, up_from

KILL = 'fault = [{ at_s = 10, kind = "node-kill", node = "east", for_s = 2 }]\n'
DUE, PAIR, OUTCOME, WAIT, SLAVE_HASH = 0, 1, 5, 6, 9


def scenario(duration_s: int, pairs: int, more: str = "") -> Path:
    file = scratch() / "scenario.toml"
    file.with_name("n.toml").write_text(diamond().text())
    traffic = f'traffic = [{{ from = "west", to = "east", pairs = {pairs} }}]'
    file.write_text(f'network = "n.toml"\nduration_s = {duration_s}\n{traffic}\n{more}')
    return file


class History:
    def __init__(self, duration_s: int, pairs: int, faults: str = "", *options: object) -> None:
        self.scenario, self.file = (
            scenario(duration_s, pairs, f"head_start_s = 10\n{faults}"),
            scratch() / "history.csv",
        )
        must(keybraid("simulate", self.scenario, "--history", self.file, *options))
        self.head, *self.rows = [line.split(",") for line in self.file.read_text().splitlines()]

    def passes(self, rows: list[list[str]], *options: object) -> bool:
        self.file.write_text("".join(",".join(row) + "\n" for row in [self.head, *rows]))
        return keybraid("check", self.scenario, self.file, *options).returncode == 0


@bug("T3", "open", "half of the pairs", seconds=2)
def one_shard_of_two(control: bool) -> Faults:
    """The run took 60 s, not the scenario's 30, and only the control says so."""
    history = History(30, 10, "", "--duration", 60)
    if history.passes([row for row in history.rows if int(row[PAIR]) % 2 == 0], *["--duration", 60] * control):
        yield "a history with half of the pairs passed"


@bug("T3", "open", "copies of one excused row", seconds=2)
def copied_rows(control: bool) -> Faults:
    """The control deletes the rows instead."""
    history = History(30, 10, KILL)
    excused = next(row for row in history.rows if row[OUTCOME] == "refused")
    rows = [row for row in history.rows if float(row[DUE]) <= 20]
    if history.passes(rows if control else rows + [excused] * (len(history.rows) - len(rows))):
        yield "a history passed whose last 10 s were copies of one excused row"


@bug("T3", "open", "never collected", seconds=3)
def a_lost_key_in_a_long_run(control: bool) -> Faults:
    """The crash keeps the disk. Only the control ends within a key's lifetime."""
    history = History(3500 if control else 3700, 1, KILL)
    row = [row for row in history.rows if float(row[DUE]) < 10][-1]
    row[OUTCOME], row[WAIT], row[SLAVE_HASH] = "failed", "1000.0", ""
    if history.passes(history.rows):
        yield "a history passed in which an acknowledged key was never collected"


@bug("T3", "open", "the first run's", seconds=16)
def a_second_idempotent_load(control: bool) -> Faults:
    file, keys = scenario(5, 5), []
    with up_from(Net(), "--scenario", file) as net:
        for history in net.root / "1.csv", net.root / "2.csv":
            keybraid("load", file, "--kit", net.dir / "load", "--history", history, *["--idempotent"] * (not control))
            keys.append({row["master_sha256"] for row in csv.DictReader(history.read_text().splitlines())} - {""})
    stage(keys[0], "the first run got no key")
    if reused := keys[0] & keys[1]:
        yield f"{len(reused)} of the second run's {len(keys[1])} keys are the first run's"
