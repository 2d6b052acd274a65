"""The record of a run: a folder of JSON lines. Times are Unix seconds."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from audit.plan import Pair

# Statuses of calls that got no HTTP reply.
BROKEN = 0
UNSENT = -1
TIMED_OUT = -2
HUNG_UP = -3


class Call(NamedTuple):
    """One request and its reply.

    `op` is `enc`, `dec`, `again` (the slave already has the key), `steal` (the wrong
    pair asks) or `skip` (the pair was still busy a second after the rekey was due).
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


class Fault(NamedTuple):
    kind: str
    nodes: list[str]
    start: float
    end: float
    disk: str = "kept"
    alarm: bool | None = None  # Whether a link's alarm was seen, if one is promised.


@dataclass
class Record:
    pairs: list[Pair]
    calls: list[Call]
    faults: list[Fault]
    stalls: list[list[float]]  # [start, end] of each time that the machine stood still.


def lines(folder: Path, pattern: str) -> list[Any]:
    files = sorted(folder.glob(pattern))
    return [json.loads(line) for f in files for line in f.read_text().splitlines()]


def read(folder: Path) -> Record:
    return Record(
        [Pair(*row) for row in lines(folder, "pairs.jsonl")],
        [Call(*row) for row in lines(folder, "calls-*.jsonl")],
        [Fault(**row) for row in lines(folder, "faults.jsonl")],
        lines(folder, "stalls-*.jsonl"),
    )
