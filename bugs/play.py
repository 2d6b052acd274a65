"""Runs one script in this process, for the runner: `play MODULE NAME RESULT_FILE [--control]`."""

import ctypes
import dataclasses
import json
import subprocess
import sys
import threading
import traceback
from pathlib import Path

from bugs.case import Case, Result, Unstaged, cases_in

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def isolate() -> None:
    """Gives this process mounts and a network of its own, so that nothing it does to them reaches others."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make namespaces")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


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
    if case.root:
        isolate()
    Path(result_file).write_text(json.dumps(dataclasses.asdict(play(case, "--control" in options))))


if __name__ == "__main__":
    main(*sys.argv[1:])
