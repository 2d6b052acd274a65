"""Runs scripts side by side, longest first, each in a process group and a folder of its own."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from bugs.case import ROOT, Case, Result

# Scripts that mostly sleep share their cores, this many to each two.
SHARERS, SHARED_CORES = 4, 2
LOG_LINES_SHOWN = 30


class Cores:
    def __init__(self) -> None:
        self.room = dict.fromkeys(sorted(os.sched_getaffinity(0)), SHARERS)

    def take(self, case: Case) -> list[int] | None:
        """Fills the busiest cores first, to leave whole ones for the scripts that need them."""
        count, share = case.cores or min(SHARED_CORES, len(self.room)), self.share(case)
        cores = sorted((core for core, room in self.room.items() if room >= share), key=self.room.__getitem__)
        if len(cores) < count:
            return None
        for core in cores[:count]:
            self.room[core] -= share
        return cores[:count]

    def give_back(self, case: Case, cores: list[int]) -> None:
        for core in cores:
            self.room[core] += self.share(case)

    @staticmethod
    def share(case: Case) -> int:
        return SHARERS if case.cores else 1


class Job:
    def __init__(self, case: Case, cores: list[int], keybraid: Path, logs: Path, control: bool) -> None:
        self.case, self.cores, self.log = case, cores, logs / f"{case.name}.log"
        self.folder, self.began = Path(tempfile.mkdtemp(prefix="bug-")), time.monotonic()
        command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-um", "bugs.play"]
        command += [case.script.__module__, case.name, str(self.folder / "result"), *["--control"] * control]
        env = os.environ | {"KEYBRAID": str(keybraid), "TMPDIR": str(self.folder)}
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                command, cwd=ROOT, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def seconds(self) -> float:
        return time.monotonic() - self.began

    def result(self) -> Result | None:
        if self.process.poll() is None:
            is_hung = self.seconds() > 120 + 3 * self.case.seconds
            return Result([], crash="it did not end") if is_hung else None
        if self.process.returncode:
            return Result([], crash=f"it exited with {self.process.returncode}")
        return Result(**json.loads((self.folder / "result").read_text()))

    def end(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)


def lacks(case: Case) -> list[str]:
    missing = [program for program in case.programs if not shutil.which(program)]
    if case.root and os.geteuid() != 0:
        missing.append("root")
    if case.cores > len(os.sched_getaffinity(0)):
        missing.append(f"{case.cores} cores")
    return missing


def run(cases: Sequence[Case], keybraid: Path, logs: Path, control: bool = False) -> list[Case]:
    """Returns the cases whose result is not the one expected. One that cannot run here is among them."""
    logs.mkdir(parents=True, exist_ok=True)
    failed = [case for case in cases if lacks(case)]
    for case in failed:
        print(f"FAIL {case.name} needs {', '.join(lacks(case))}")
    waiting = sorted((case for case in cases if case not in failed), key=lambda case: -case.seconds)
    cores = Cores()
    jobs: list[Job] = []
    try:
        while waiting or jobs:
            for case in waiting.copy():
                if taken := cores.take(case):
                    waiting.remove(case)
                    jobs.append(Job(case, taken, keybraid, logs, control))
            time.sleep(0.1)
            for job in jobs.copy():
                if result := job.result():
                    job.end()
                    jobs.remove(job)
                    cores.give_back(job.case, job.cores)
                    if not report(job, result, control):
                        failed.append(job.case)
    finally:
        for job in jobs:
            job.end()
    return failed


def report(job: Job, result: Result, control: bool) -> bool:
    is_expected, line = job.case.judge(result, control)
    heading = f"{job.case.name} ({job.case.expectation}, {job.seconds():.0f} s)"
    print(f"{'ok  ' if is_expected else 'FAIL'} {heading} {line[:200]}", flush=True)
    if not is_expected:
        for said in job.log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:]:
            print("     |", said, flush=True)
    return is_expected
