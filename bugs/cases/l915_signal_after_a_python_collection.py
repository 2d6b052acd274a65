"""After a failed or cancelled collection, the same client gets the same IDs' keys (docs/applications.md#from-python).

It needs the package from crates/python.
"""

import importlib
import signal
from pathlib import Path
from types import FrameType
from typing import Any

from bugs.rig import Faults, Net, bug, diamond, now, stage, up


class Late(Exception):
    """The application's own time limit."""


def client(net: Net, app: str, node: str) -> Any:
    stem, kind = net.dir / "apps" / app, importlib.import_module("keybraid").Client
    return kind(net.urls(node), ca=net.dir / "ca.pem", cert=f"{stem}.pem", key=f"{stem}.key", deadline=30)


def interrupt(_: int, frame: FrameType | None) -> None:
    """Only within the package, so that the script itself drops no key."""
    while frame:
        if Path(frame.f_code.co_filename).parent.name == "keybraid":
            raise Late
        frame = frame.f_back


@bug("L915", "open", "are lost", seconds=25)
def a_timer_ends_a_blocking_call(control: bool) -> Faults:
    """The limit follows the time that a call takes. In the control the handler raises nothing."""
    signal.signal(signal.SIGALRM, (lambda *_: None) if control else interrupt)
    with up(diamond(2000)) as net:
        alice, bob = client(net, "alice", "west"), client(net, "bob", "east")
        limit_s, until, interrupted = 0.002, now() + 15, 0
        while now() < until:
            keys = alice.new_keys("bob", 128, bits=128)
            ids = [key.id for key in keys]
            try:
                signal.setitimer(signal.ITIMER_REAL, limit_s)
                got = bob.collect_keys("alice", ids)
                signal.setitimer(signal.ITIMER_REAL, 0)
                limit_s *= 0.9
            except Late:
                limit_s, interrupted = limit_s * 1.1, interrupted + 1
                bob.status("alice")
                try:
                    got = bob.collect_keys("alice", ids)
                except importlib.import_module("keybraid").Rejected as error:
                    yield f"at interruption {interrupted} the keys are lost, although no call returned them: {error}"
                    return
            stage([key.bytes for key in got] == [key.bytes for key in keys], "the keys differ")
