"""Whatever several operators do on the two sides of a cut, `pull` settles it and nothing is lost (docs/operations.md).

Each round cuts some nodes off, and two operators on each side make changes. Some commands are killed. After the cut, a site
may be recovered or a machine be down while they pull. Odd seeds have approvals. `KEYBRAID_SEEDS` gives others, with commas between.
"""

import json
import os
import random
import re
import subprocess
import time
import tomllib
from collections.abc import Iterable
from pathlib import Path

from bugs.rig import Faults, Key, Net, Shape, bug, bundle, ids, links, scratch, within
from bugs.rig.lines import Lines
from bugs.rig.operators import Operators, operators_ways, reach_only
from bugs.rig.shapes import toml

HOMES = ["west", "east", "north", "south"]
VICTIMS = ["v0", "v1", "v2"]
PAIRS = [("anna", "bob"), ("bob", "anna"), ("alice", "anna")]
SHAPE = Shape(
    {"west": [{"name": "alice", "recovery": "east"}, "anna"], "east": ["bob"], "north": VICTIMS, "south": []},
    links("west-r west-s east-s east-t north-r north-t south-r south-s r-s s-t", 200),
)
TEAMS = ("olga", "piet"), ("rui", "sam")
ROUNDS = 2
TWO_SPARES = re.compile('"spare" cannot leave yet: it may have the only copy of keys that it shared with "spare')
"""Only the operator knows that neither was ever started."""


class Run:
    def __init__(self, net: Net, seed: int) -> None:
        self.net, self.random, self.lines, self.ways = net, random.Random(seed), Lines(net), operators_ways(net)
        net.install_all()
        self.operators = Operators(net, *TEAMS[0], *TEAMS[1])
        self.operators.begin(has_rule=seed % 2 == 1)
        self.faults: list[str] = []
        self.revoked: set[str] = set()
        self.issued: dict[tuple[str, str], list[Key]] = {pair: [] for pair in PAIRS}

    def admin(self, name: str, *words: object, limit_s: float = 120) -> tuple[int | None, str]:
        """The exit code, unless it was killed, and what it said."""
        folder = self.operators.dirs[name]
        before = signed(folder)
        try:
            done = self.net.admin(*words, dir=folder, timeout=limit_s)
        except subprocess.TimeoutExpired:
            return None, ""
        if done.returncode == 2 and signed(folder) != before:
            self.faults.append(f"{words[0]} exited with 2, and changed the directory: {done.stderr.strip()}")
        if TWO_SPARES.search(done.stderr) and "--force" not in words:
            return self.admin(name, *words, "--force")
        return done.returncode, done.stdout + done.stderr

    def change(self, team: tuple[str, str], *words: object, limit_s: float = 120) -> tuple[int | None, str]:
        """With the approval of each proposal that it leads to."""
        by, approver = team
        code, said = self.admin(by, *words, limit_s=limit_s)
        while proposal := re.search(r"admin approve (\S+)", said):
            self.admin(approver, "pull")
            code, said = self.admin(approver, "approve", proposal[1], "--yes")
            by, approver = approver, by
        return code, said

    def with_recovery(self, name: str, node: str | None) -> Path:
        network, file = tomllib.loads(self.operators.admin(name, "export").stdout), scratch() / "network.toml"
        for each in network.get("node", []):
            apps = [{"name": app} if isinstance(app, str) else app for app in each.get("apps", [])]
            each["apps"] = [app | {"recovery": node} if app["name"] == "anna" else app for app in apps]
        file.write_text("".join(f"{key} = {toml(value)}\n" for key, value in network.items()))
        return file

    def make_any(self, team: tuple[str, str], side: list[str], is_losing: bool) -> None:
        self.admin(team[0], "pull")
        home = self.random.choice([node for node in HOMES if node in side] or HOMES)
        limit_s = self.random.uniform(0, 0.5) if self.random.random() < 0.15 else 120
        match self.random.choice(["move", "recovery", "recovery", "revoke", "back", "retire", "add"]):
            case "move":
                self.change(team, "move", self.random.choice(["anna", "bob"]), "--node", home, limit_s=limit_s)
            case "recovery":
                self.change(team, "apply", self.with_recovery(team[0], home), limit_s=limit_s)
            case "revoke":
                code, said = self.admin(team[0], "revoke", victim := self.random.choice(VICTIMS))
                self.revoked.add(victim)
                if code == 2:
                    self.faults.append(f"a revocation is refused: {said}")
            case "back":
                self.change(team, "evacuate", "west", "--back", limit_s=limit_s)
            case "retire" if {"west", "s"} <= set(side):
                self.change(team, "retire-node", "s")
            case "add" if is_losing:
                self.change(team, "add-node", "spare", "--host", self.net.new_host(), "--link", f"{home}=200")
                self.admin(team[0], "pull")
                self.change(team, "apply", self.with_recovery(team[0], "spare"))

    def take_keys(self) -> None:
        for (master, slave), known in self.issued.items():
            for node in HOMES:
                for key in self.operators.caller(master, node).insist(slave, "enc_keys", seconds=0.5).keys:
                    if known and key["key_ID"] <= known[-1]["key_ID"]:
                        self.faults.append(f"{master}'s ID fell from {known[-1]['key_ID']} to {key['key_ID']} at {node}")
                    known.append(key)

    def race(self) -> None:
        few = self.random.choice([["west", "east"], ["west", "east", "s"], ["west", "r", "s"], ["east", "south", "s"]])
        rest = [node for node in self.ways if node not in few]
        self.lines.set(*few, is_cut=True)
        for team, side in zip(self.random.sample(TEAMS, 2), (rest, few)):
            reach_only(self.ways, *side)
            self.change(team, "cap", "alice", self.random.randrange(100_000, 200_000))
            for _ in range(1 + (side is few)):
                self.make_any(team, side, is_losing=side is few)
        self.take_keys()
        reach_only(self.ways, *self.ways)
        self.lines.set(*few)
        time.sleep(5)
        if self.random.random() < 0.6:
            self.net.kill("west")
            within(8, lambda: "recovered" in self.net["east"].alarms())
            self.net.start("west")
            self.net.settle("west")
        self.take_keys()
        if self.random.random() < 0.4:
            self.net.kill(down := self.random.choice(few))
            self.change(self.random.choice(TEAMS), "pull")
            self.net.start(down)

    def is_settled(self) -> bool:
        teams = [team[::order] for team in TEAMS for order in (1, -1)]
        self.said = [self.change((by, approver), "pull") for by, approver in teams]
        editions = {(folder / "edition/edition.json").read_text() for folder in self.operators.dirs.values()}
        return all(code == 0 for code, _ in self.said) and len(editions) == 1

    def outcomes(self, app: str, other: str, verb: str, body: object = None) -> Iterable[object]:
        replies = (self.operators.caller(app, node).call(other, verb, body) for node in HOMES)
        return [reply.body.get("keys", "ok") if reply.status == 200 else reply.outcome for reply in replies]

    def check(self) -> Faults:
        for _ in range(ROUNDS):
            self.take_keys()
            self.race()
            if not within(60, self.is_settled):
                yield f"no pull settles the race: {[said[-300:] for code, said in self.said if code != 0]}"
                return
            for victim in sorted(self.revoked):
                if self.operators.caller(victim, "north").call("bob", "status").status == 200:
                    yield f"the revoked {victim} is served"
        self.take_keys()
        for (master, slave), keys in self.issued.items():
            for key in keys:
                if not within(20, lambda: [key] in self.outcomes(slave, master, "dec_keys", ids([key]))):  # noqa: B023
                    yield f"{slave} gets {self.outcomes(slave, master, 'dec_keys', ids([key]))} for a key from {master}"
                    return


def signed(folder: Path) -> str:
    return json.dumps([file.read_text() for file in sorted((folder / "edition").glob("*.json"))])


def play(seed: int) -> Faults:
    with bundle(SHAPE) as net:
        run = Run(net, seed)
        yield from (f"seed {seed}: {fault}" for fault in [*run.check(), *run.faults])


def seeds(parity: int) -> list[int]:
    return [seed for seed in map(int, os.environ.get("KEYBRAID_SEEDS", "1,2").split(",")) if seed % 2 == parity]


@bug("L684", "fixed", seconds=120)
def each_on_their_own() -> Faults:
    for seed in seeds(0):
        yield from play(seed)


@bug("L684", "fixed", seconds=120)
def under_approvals() -> Faults:
    for seed in seeds(1):
        yield from play(seed)
