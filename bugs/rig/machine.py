"""One process of a network: its folder, its faults and what it says of itself."""

import http.client
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bugs.rig.client import Address
from bugs.rig.tools import scratch, within


@dataclass
class Machine:
    folder: Path
    command: list[str]
    log: Path
    env: dict[str, str] = field(default_factory=dict)
    pid: int | None = None
    process: subprocess.Popen[bytes] | None = None
    """None if `keybraid up` started it."""

    @property
    def config(self) -> Path:
        return self.folder / "node.toml"

    @property
    def data(self) -> Path:
        return self.folder / "data"

    def settings(self) -> dict[str, Any]:
        return tomllib.loads(self.config.read_text())

    def set(self, table: str, **values: object) -> None:
        set_table(self.config, table, **values)

    def address(self, listener: str = "api") -> Address:
        host, _, port = self.settings()[f"{listener}_listen"].rpartition(":")
        return host, int(port)

    @property
    def url(self) -> str:
        return f"https://{self.settings()['api_listen']}"

    def start(self, *prefix: str, **options: Any) -> None:
        """`prefix` is a command to run it under, and `options` are Popen's."""
        with self.log.open("a") as log:
            defaults: dict[str, Any] = {
                "stdin": subprocess.DEVNULL,
                "stdout": log,
                "stderr": log,
                "env": os.environ | self.env,
            }
            self.process = subprocess.Popen([*prefix, *self.command], **defaults | options)
        self.pid = self.process.pid

    def comes_up(self, seconds: float = 10) -> bool:
        return within(seconds, lambda: self.is_ready() or not self.is_alive()) and self.is_alive()

    def signal(self, number: int) -> None:
        if self.pid and self.is_alive():
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def is_alive(self) -> bool:
        if self.process:
            return self.process.poll() is None
        try:
            state, *fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            self.pid = None
            return False
        threads = fields[16]
        return state != "Z" or threads != "1"

    def wipe(self) -> None:
        shutil.rmtree(self.data)

    def snapshot(self) -> Path:
        """A copy of its whole folder at one instant."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.005)
        copy = Path(shutil.copytree(self.folder, scratch() / "machine"))
        self.signal(signal.SIGCONT)
        return copy

    def restore(self, snapshot: Path) -> None:
        shutil.rmtree(self.folder)
        shutil.copytree(snapshot, self.folder)

    def delay_syncs(self, ms: int) -> None:
        """-1 hangs them. This and `set_clock` need a network with `shim`."""
        self.set_fault("SYNC_MS", ms)

    def set_clock(self, ahead_s: int) -> None:
        self.set_fault("AHEAD_S", ahead_s)

    def set_fault(self, name: str, size: int) -> None:
        draft = Path(self.env["FAULTS"], "draft")
        draft.symlink_to(str(size))
        draft.rename(draft.with_name(f"{self.pid}.{name}"))

    def pin(self, core: int) -> None:
        """Also gives it the usual scheduling policy, as a deployed node has."""
        for thread in map(int, os.listdir(f"/proc/{self.pid}/task")):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, [core])
                os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))

    def keep_to(self, *cores: int) -> None:
        for thread in map(int, os.listdir(f"/proc/{self.pid}/task")):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, cores)

    def monitor(self, path: str) -> tuple[int, str]:
        """The status is 0 if there was no answer."""
        try:
            with closing(http.client.HTTPConnection(*self.address("monitor"), timeout=2)) as link:
                link.request("GET", path)
                reply = link.getresponse()
                return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""

    def is_ready(self) -> bool:
        return self.monitor("/readyz")[0] == 200

    def is_active(self) -> bool:
        return bool(self.total('role{role="active"}'))

    def metrics(self) -> dict[str, float]:
        return {name: float(n) for name, n in re.findall(r"(?m)^keybraid_(.*) (\S+)$", self.monitor("/metrics")[1])}

    def total(self, prefix: str) -> float:
        return sum(value for name, value in self.metrics().items() if name.startswith(prefix))

    def alarms(self) -> list[str]:
        """With those that have cleared in the last two minutes."""
        return [name.split('kind="')[1].split('"')[0] for name, on in self.metrics().items() if on and "alarm{" in name]

    def megabytes(self) -> int:
        return int(Path(f"/proc/{self.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

    def last_words(self) -> str:
        return self.log.read_text().splitlines()[-1]


def set_table(file: Path, table: str, **values: object) -> None:
    """Makes a table of a TOML file hold just these values."""
    rest = re.sub(rf"(?ms)^\[{table}\]\n.*?(?=^\[|\Z)", "", file.read_text())
    file.write_text(f"{rest}\n[{table}]\n" + "".join(f"{key} = {value}\n" for key, value in values.items()))
