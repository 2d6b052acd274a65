"""How a script declares its bug, and how its result is judged."""

import importlib
import inspect
import pkgutil
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

ROOT = Path(__file__).resolve().parent.parent

Expectation = Literal["open", "by-timing", "fixed"]
Faults = Iterator[str]
"""What a script yields: one line for each way in which the system was wrong."""


class Unstaged(Exception):
    """The script could not bring about the state that it is meant to test."""


def stage(holds: object, what: object) -> None:
    if not holds:
        raise Unstaged(what)


@dataclass(frozen=True)
class Result:
    faults: list[str]
    unstaged: str | None = None
    crash: str | None = None


@dataclass(frozen=True)
class Case:
    script: Callable[..., Faults]
    id: str
    expectation: Expectation
    reasons: Sequence[str]
    seconds: int
    cores: int = 0
    root: bool = False
    programs: Sequence[str] = ()

    @property
    def name(self) -> str:
        return f"{self.script.__module__.rpartition('.')[2]}.{self.script.__name__}"

    @property
    def file(self) -> Path:
        return Path(inspect.getfile(self.script))

    @property
    def has_control(self) -> bool:
        return "control" in inspect.signature(self.script).parameters

    def is_named_by(self, word: str) -> bool:
        return word in (self.id, self.id[0], self.expectation) or (word.islower() and word in self.name.split("."))

    def judge(self, result: Result, control: bool) -> tuple[bool, str]:
        """Returns whether this is the result expected, and a line that describes it."""
        if result.crash is not None:
            return False, f"crashed: {result.crash}"
        if control or self.expectation == "fixed":
            problems = result.faults if result.unstaged is None else [f"not staged: {result.unstaged}"]
            return not problems, "; ".join(problems) or "holds"
        for fault in result.faults:
            if not any(re.search(reason, fault) for reason in self.reasons):
                return False, f"failed for another reason: {fault}"
        is_lenient = self.expectation == "by-timing"
        if result.unstaged is not None:
            return is_lenient, f"not staged: {result.unstaged}"
        if not result.faults:
            return is_lenient, "did not show" if is_lenient else "no longer shows: see bugs/README.md"
        for reason in self.reasons:
            if not is_lenient and not any(re.search(reason, fault) for fault in result.faults):
                return False, f"no longer shows as {reason!r}: see bugs/README.md"
        return True, f"shows: {result.faults[0]}"


def bug(
    id: str,
    expectation: Expectation,
    *reasons: str,
    seconds: int,
    cores: int = 0,
    root: bool = False,
    programs: Sequence[str] = (),
) -> Callable[[Callable[..., Faults]], Case]:
    """Declares a script. README.md says what each argument means."""
    if not re.fullmatch(r"[A-Z]\d+", id):
        raise ValueError(f"{id!r} is not a bug's ID")
    if expectation != "fixed" and not (reasons and all(reasons)):
        raise ValueError(f"{id} must state how it fails")
    return lambda script: Case(script, id, expectation, reasons, seconds, cores, root, programs)


def cases_in(module: str) -> list[Case]:
    return [value for value in vars(importlib.import_module(module)).values() if isinstance(value, Case)]


def all_cases() -> list[Case]:
    modules = pkgutil.iter_modules([str(ROOT / "bugs/cases")], "bugs.cases.")
    return [case for module in modules for case in cases_in(module.name)]
