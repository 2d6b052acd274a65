"""Programs, waiting and scratch folders."""

import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bugs.case import stage

KEYBRAID = Path(os.environ.get("KEYBRAID", "keybraid"))
Done = subprocess.CompletedProcess[str]
now = time.monotonic


def run(*words: object, **options: Any) -> Done:
    """Captures what a program prints, and logs the start of it."""
    command = list(map(str, words))
    defaults: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, "timeout": 150}
    if "input" not in options:
        defaults["stdin"] = subprocess.DEVNULL
    done: Done = subprocess.run(command, check=False, **defaults | options)
    print("$", *command, "->", done.returncode, f"\n{(done.stdout or '')[:600]}{done.stderr[:600]}".rstrip())
    return done


def keybraid(*words: object, **options: Any) -> Done:
    return run(KEYBRAID, *words, **options)


def must(done: Done) -> Done:
    stage(done.returncode == 0, f"{' '.join(done.args)} exited with {done.returncode}: {done.stderr}")
    return done


def within(seconds: float, holds: Callable[[], object]) -> bool:
    until = now() + seconds
    while not holds():
        if now() > until:
            return False
        time.sleep(0.05)
    return True


def wait_for(what: str, holds: Callable[[], object], seconds: float = 60) -> None:
    stage(within(seconds, holds), f"waited {seconds} s for {what}")


def paced(hertz: float, seconds: float) -> Iterator[float]:
    """Yields the time since its start, this many times a second."""
    start = now()
    for tick in range(int(hertz * seconds)):
        time.sleep(max(0, start + tick / hertz - now()))
        yield tick / hertz


def scratch() -> Path:
    return Path(tempfile.mkdtemp()).resolve()


def loopback(number: int) -> str:
    """An address that no other running script has."""
    return f"127.{64 + (os.getpid() >> 8) % 128}.{os.getpid() % 256}.{number}"


def allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
