"""A node that runs short of open files for a moment has had no disk failure, and serves on."""

import itertools
import os
import resource
import signal

from bugs.rig import Faults, bug, deploy, small, stage, wait_for, within


@bug("W3781", "fixed", seconds=25)
def as_it_notes_a_trail(control: bool) -> Faults:
    """North has room for west's call and one file. In the control it has room for more."""
    with deploy(small()) as net:
        west, north = net["west"], net["north"]
        tip = north.data / "tip-0-0.json"
        wait_for("north to note west's trail", tip.exists)
        assert north.pid and north.process
        limits = resource.prlimit(north.pid, resource.RLIMIT_NOFILE)
        # Another file may open or close meanwhile, so it tries several times.
        for turn in range(8):
            used, before = set(map(int, os.listdir(f"/proc/{north.pid}/fd"))), tip.read_text()
            free = (number for number in itertools.count() if number not in used)
            limit = next(itertools.islice(free, 20 if control else 2, None))
            resource.prlimit(north.pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
            west.set("audit", days=40 + turn)
            west.signal(signal.SIGHUP)
            within(3, lambda: tip.read_text() != before)  # noqa: B023
            if within(1, lambda: not north.is_alive()):
                yield f"it exits with {north.process.returncode}: {north.last_words()}"
                return
            resource.prlimit(north.pid, resource.RLIMIT_NOFILE, limits)
            stage(west.is_alive(), west.last_words())
        if not within(20, north.is_ready):
            yield f"it has stopped serving: {north.last_words()}"
