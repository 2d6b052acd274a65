"""The record of a run: a folder of JSON lines. Times are Unix seconds."""

import gzip
import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from audit.plan import STANDBY, Link, Pair

# Statuses of calls that got no HTTP reply.
BROKEN = 0
UNSENT = -1
TIMED_OUT = -2
HUNG_UP = -3
GAVE_UP = -4  # Another machine answered.


class Call(NamedTuple):
    """One request and its reply.

    `op` is `enc`, `dec`, `again` (the slave already has the key), `steal` (the wrong
    pair asks), `skip` (the pair was still busy a second after the rekey was due) or
    `sweep` (the run is over, and the slave has given up).
    """

    pair: int
    due: float
    style: str
    op: str
    token: str  # The Idempotency-Key, or empty.
    start: float
    end: float
    status: int
    note: str  # The reason for a refusal, or the names of the reply's extensions.
    asked: list[str]
    keys: list[list[str]]  # [ID, key in base64]
    opened: float  # When its connection was dialled.
    resent: bool = False  # Whether the network made the client send a packet again.
    machine: str = ""  # Which was asked.
    superseded: bool = False  # Whether the application went by another try's answer.

    @property
    def found_dead(self) -> bool:
        """Whether a kept connection failed it, so that it was made again at once."""
        return self.status == BROKEN and self.opened < self.start


class Fault(NamedTuple):
    kind: str
    nodes: list[str]  # The machines that it struck, a link's ends, or a move's goal.
    start: float
    end: float
    disk: str = "kept"
    alarm: bool | None = None  # Whether a link's alarm was seen, if one is promised.
    factor: float = 0.0  # The share of its rate that a faulty link keeps.
    unheard: Sequence[str] = ()  # Whom a partition's side cannot hear, if not the rest.
    copied: float = 0.0  # When an old disk was copied, if that is known.
    app: str = ""  # The application that moved.
    command: str = ""
    failed: bool = False  # Whether the command was refused, or the copy did not run.


class Stall(NamedTuple):
    """A time that `who` stood still: a recording process, a node's machine or the disk."""

    who: str
    start: float
    end: float


@dataclass
class Record:
    pairs: list[Pair]
    links: list[Link]
    processes: int  # Pair n was played by process n modulo this.
    turns: int  # How many rekeys each pair was due.
    calls: list[Call]
    faults: list[Fault]
    stalls: list[Stall]
    standbys: Sequence[str] = ()  # The nodes that have a second machine.

    def machines(self, node: str) -> list[str]:
        return [node, node + STANDBY] if node in self.standbys else [node]

    @cached_property
    def all_moves(self) -> list[Fault]:
        made = [f for f in self.faults if f.kind == "move" and not f.failed]
        return sorted(made, key=lambda f: f.end)

    def moves(self, app: str) -> list[Fault]:
        return [move for move in self.all_moves if move.app == app]

    def pair_at(self, number: int, moment: float) -> Pair:
        """The pair with the nodes that it had then, by the moves that had finished."""
        pair = self.pairs[number]
        master, slave = pair.master, pair.slave
        for move in self.all_moves:
            if move.app == master and move.end <= moment:
                pair = pair._replace(source=move.nodes[0])
            elif move.app == slave and move.end <= moment:
                pair = pair._replace(target=move.nodes[0])
        return pair


def lines(folder: Path, pattern: str) -> Iterator[Any]:
    """The rows of each matching file, which may have been through gzip."""
    for path in sorted(folder.glob(pattern + "*")):
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
            yield from map(json.loads, file)


def read(folder: Path) -> Record:
    run = next(lines(folder, "run.json"))
    return Record(
        [Pair(*row) for row in run["pairs"]],
        [Link(*row) for row in run["links"]],
        run["processes"],
        run["turns"],
        [Call(*row) for row in lines(folder, "calls-*.jsonl")],
        [Fault(**row) for row in lines(folder, "faults*.jsonl")],
        [Stall(*row) for row in lines(folder, "stalls-*.jsonl")],
        run["standbys"],
    )
