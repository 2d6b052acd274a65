"""A replayed ID does not get its key again under the first call's token (crates/client/src/tokens.rs)."""

import importlib
import importlib.util
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from bugs.rig import Faults, Net, bug, diamond, stage, up


@contextmanager
def bobs_client() -> Iterator[tuple[Net, Any, Any, list[str]]]:
    stage(importlib.util.find_spec("keybraid"), "`pip install ./crates/python` has been run")
    package = importlib.import_module("keybraid")
    with up(diamond()) as net:
        ids = [key["key_ID"] for key in net.client("alice").issue("bob", number=2)]
        files = {"ca": net.dir / "ca.pem", "cert": net.dir / "apps/bob.pem", "key": net.dir / "apps/bob.key"}
        with package.Client(net.urls("east"), **files, deadline=1) as bob:
            yield net, package, bob, ids


def replay(package: Any, bob: Any, id: str) -> Faults:
    with suppress(package.Rejected):
        bob.collect_key("alice", id)
        yield "the client returned a key a second time"


@bug("W955", "fixed", seconds=10)
def after_an_outage(control: bool) -> Faults:
    """Bob's node is paused. He asks for a batch, then for a part, which the control leaves out, and then gets the batch."""
    with bobs_client() as (net, package, bob, ids):
        net.signal(signal.SIGSTOP, "east")
        for asked in [ids] if control else [ids, ids[:1]]:
            with suppress(package.NoAnswer):
                bob.collect_keys("alice", asked)
        net.signal(signal.SIGCONT, "east")
        net.settle()
        bob.collect_keys("alice", ids)
        yield from replay(package, bob, ids[0])


@bug("W955", "fixed", seconds=5)
def beside_a_spent_id(control: bool) -> Faults:
    """A batch with a finished key's ID fails, and Bob asks for its other ID alone. Both messages come twice.

    In the control the batch comes only once.
    """
    with bobs_client() as (_, package, bob, ids):
        bob.collect_key("alice", ids[0])
        with suppress(package.Rejected):
            bob.collect_keys("alice", ids)
        bob.collect_key("alice", ids[1])
        if not control:
            with suppress(package.Rejected):
                bob.collect_keys("alice", ids)
        yield from replay(package, bob, ids[1])
