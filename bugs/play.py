"""Runs one script in this process, for the runner: `play MODULE NAME RESULT_FILE [--control]`."""

import dataclasses
import json
import sys
import threading
import traceback
from pathlib import Path

from bugs.case import Case, Result, Unstaged, cases_in


def play(case: Case, control: bool) -> Result:
    faults: list[str] = []
    errors: list[BaseException | None] = []
    threading.excepthook = lambda failed: errors.append(failed.exc_value)
    try:
        for fault in case.script(control) if case.has_control else case.script():
            print("Fault:", fault)
            faults.append(fault)
    except Exception as error:  # noqa: BLE001
        errors.append(error)
    for each in errors:
        traceback.print_exception(each)
    unstaged = next((str(each) for each in errors if isinstance(each, Unstaged)), None)
    crash = next((repr(each) for each in errors if not isinstance(each, Unstaged)), None)
    return Result(faults, unstaged, crash)


def main(module: str, name: str, result_file: str, *options: str) -> None:
    (case,) = (case for case in cases_in(module) if case.name == name)
    Path(result_file).write_text(json.dumps(dataclasses.asdict(play(case, "--control" in options))))


if __name__ == "__main__":
    main(*sys.argv[1:])
