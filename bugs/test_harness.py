"""The harness must be able to fail. Run with `python3 -m unittest bugs.test_harness`."""

import io
import mmap
import os
import tempfile
import threading
import unittest
from contextlib import redirect_stdout
from dataclasses import replace
from pathlib import Path

from bugs import known_issues, runner
from bugs.case import ROOT, Case, Expectation, Faults, Result, bug, cases_in, stage
from bugs.rig.stalls import RECORD, Stalls


@bug("X1", "open", "lost", seconds=1)
def shows(control: bool) -> Faults:
    if not control:
        yield "a key was lost"


@bug("X2", "open", "lost", seconds=1)
def is_gone() -> Faults:
    yield from ()


@bug("X3", "open", "lost", seconds=1)
def shows_and_crashes() -> Faults:
    yield "a key was lost"
    raise KeyError("lost")


@bug("X4", "open", "lost", seconds=1)
def is_not_staged() -> Faults:
    stage(False, "lost")
    yield "a key was lost"


@bug("X5", "open", "lost", seconds=1)
def crashes_in_a_thread() -> Faults:
    thread = threading.Thread(target=int, args=["lost"])
    thread.start()
    thread.join()
    yield "a key was lost"


@bug("X6", "by-timing", "lost", seconds=1)
def dies() -> Faults:
    os._exit(1)


@bug("X7", "open", "lost", seconds=1, programs=["no-such-program"])
def lacks_a_program() -> Faults:
    yield "a key was lost"


class Harness(unittest.TestCase):
    def failures(self, cases: list[Case], control: bool = False) -> set[str]:
        with tempfile.TemporaryDirectory() as logs, redirect_stdout(io.StringIO()):
            return {case.id for case in runner.run(cases, Path("unused"), Path(logs), control)}

    def test_only_the_stated_failure_passes(self) -> None:
        self.assertEqual(self.failures(cases_in(__name__)), {"X2", "X3", "X4", "X5", "X6", "X7"})

    def test_a_control_leaves_the_trigger_out(self) -> None:
        self.assertEqual(self.failures([shows], control=True), set())
        self.assertFalse(shows.judge(Result(["lost"]), control=True)[0])

    def test_each_expectation(self) -> None:
        expectations: list[Expectation] = ["open", "by-timing", "fixed"]
        for result, passing in [
            (Result(["lost", "late"]), ["open", "by-timing"]),
            (Result(["lost"]), ["by-timing"]),
            (Result([]), ["by-timing", "fixed"]),
            (Result([], unstaged="no cover"), ["by-timing"]),
            (Result(["lost", "late", "repeated"]), []),
            (Result([], crash="KeyError"), []),
        ]:
            cases = [replace(shows, expectation=each, reasons=["lost", "late"]) for each in expectations]
            self.assertEqual([case.expectation for case in cases if case.judge(result, False)[0]], passing, result)

    def test_an_open_bug_needs_a_reason(self) -> None:
        self.assertRaises(ValueError, bug, "X1", "open", seconds=1)

    def test_selection(self) -> None:
        words = ["X", "X1", "X11", "K", "open", "fixed", "shows", "test_harness", "show"]
        self.assertEqual(list(filter(shows.is_named_by, words)), ["X", "X1", "open", "shows", "test_harness"])

    def test_cores_of_its_own_are_not_shared(self) -> None:
        cores = runner.Cores()
        greedy = replace(shows, cores=len(cores.room))
        shared = cores.take(shows) or []
        self.assertIsNone(cores.take(greedy))
        cores.give_back(shows, shared)
        self.assertTrue(cores.take(greedy))
        self.assertIsNone(cores.take(shows))

    def test_known_issues(self) -> None:
        marked = {("K1", ROOT / "a.rs"), ("L2", ROOT / "b.py")}
        right = {id: f"# {id}: title\n\n**Known issue.** It breaks.\n" for id in ("K1", "L2")} | {"W3": "# W3: mended"}
        self.assertEqual(known_issues.differences(right, marked), [])
        for change, problem in [
            ({"L2": "# L2: mended"}, "L2 is not listed, but b.py expects it"),
            ({"W3": right["K1"]}, "W3 is listed, but no test expects it"),
        ]:
            self.assertEqual(known_issues.differences(right | change, marked), [problem])
        limited = right | {"W4": "# W4: a limit\n\n**Limit of the design.** It must.\n"}
        self.assertEqual(known_issues.differences(limited, marked), ["W4 is listed, but no test expects it"])
        known, every = known_issues.lists(limited).values()
        self.assertIn("- [L2](journal/bugs/L2.md): Title.\n", known.partition(known_issues.LIMITS)[0])
        self.assertEqual(known.partition(known_issues.LIMITS)[2], "- [W4](journal/bugs/W4.md): A limit.\n")
        self.assertNotIn("[W3]", known.partition(known_issues.GENERATED)[2])
        self.assertIn("- [K1](K1.md) (**open**): title\n", every)
        self.assertIn("- [W3](W3.md): mended\n", every)

    def test_marks_in_rust(self) -> None:
        text = 'open_bug("K1", ..); open_bug_seed(\n    "P8", ..); timing_bug_async("S11", ..); other("L2")'
        self.assertEqual(known_issues.marked_in_rust(text), ["K1", "P8", "S11"])


class HostStalls(unittest.TestCase):
    def tries(self, outcome: str, stall_s: float) -> int:
        """Each ends alike, and a core is taken for so long during each. One was taken for long before them."""
        stalls, record, tries = Stalls(), mmap.mmap(-1, RECORD.size), 0
        record[:] = RECORD.pack(0, 8)
        stalls.records.append(record)

        def call() -> str:
            nonlocal tries
            tries += 1
            record[:] = RECORD.pack(0, 8 + tries * stall_s)
            return outcome

        with redirect_stdout(io.StringIO()):
            self.assertEqual(stalls.around(call), outcome)
        return tries

    def test_nothing_is_repeated_without_a_stall(self) -> None:
        self.assertEqual([self.tries("overloaded", stall_s) for stall_s in (0, 0.04)], [1, 1])

    def test_a_stall_excuses_only_a_call_that_ran_out_of_time_and_only_twice(self) -> None:
        for outcome in "overloaded", "peer_unreachable", "dec_keys overloaded":
            self.assertEqual(self.tries(outcome, 0.2), 3)
        for outcome in "ok", "shortage", "catching_up", "no answer", "dec_keys 400", "dec_keys mismatch":
            self.assertEqual(self.tries(outcome, 0.2), 1)
