"""Notices when the host takes a core from this machine, which no node can help.

Each of the script's cores has a real-time watcher, so no load of the nodes' own can delay it. Without the right to that
priority there is none, and nothing is excused.
"""

import mmap
import os
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Self

from bugs.rig.tools import now, scratch, wait_for

TICK_S = 0.01
STALL_S = 0.05
"""A quarter of a call's time."""
TRIES = 3
OUT_OF_TIME = "overloaded", "peer_unreachable"
RECORD = struct.Struct("dd")
"""When a watcher last ran, and how long all of its stalls have taken."""


def mapped(file: Path) -> mmap.mmap:
    with file.open("r+b") as opened:
        return mmap.mmap(opened.fileno(), RECORD.size)


def lateness(ticked: float) -> float:
    late = now() - ticked - TICK_S
    return late if ticked and late >= STALL_S else 0


def watch(core: int, record: mmap.mmap) -> None:
    os.sched_setaffinity(0, [core])
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while True:
            ticked, taken = RECORD.unpack(record)
            record[:] = RECORD.pack(now(), taken + lateness(ticked))
            time.sleep(TICK_S)


class Stalls:
    def __init__(self) -> None:
        self.records: list[mmap.mmap] = []
        self.watchers: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        for core in os.sched_getaffinity(0):
            (file := scratch() / "record").write_bytes(bytes(RECORD.size))
            self.records.append(mapped(file))
            self.watchers.append(subprocess.Popen([sys.executable, "-m", __name__, str(core), file]))
        return self

    def __exit__(self, *_: object) -> None:
        for watcher in self.watchers:
            watcher.kill()
            watcher.wait()

    def stopwatch(self) -> Callable[[], float]:
        """It gives the longest time that one core has been taken for since."""

        def taken() -> list[float]:
            return [taken + lateness(ticked) for ticked, taken in map(RECORD.unpack, self.records)]

        before = taken()
        return lambda: max(after - then for after, then in zip(taken(), before))

    def around(self, action: Callable[[], str], pause_s: float = STALL_S) -> str:
        """The outcome of one try, unless that ran out of time while a core was taken."""
        for _ in range(TRIES - 1):
            taken, outcome = self.stopwatch(), action()
            if not outcome.endswith(OUT_OF_TIME) or (seconds := taken()) < STALL_S:
                return outcome
            print(f"# {outcome}, while the host took a core for {1000 * seconds:.0f} ms")
            wait_for("the core", lambda: not any(lateness(RECORD.unpack(it)[0]) for it in self.records))
            time.sleep(pause_s)
        return action()


if __name__ == "__main__":
    watch(int(sys.argv[1]), mapped(Path(sys.argv[2])))
