"""A close shows that a reply was read only within 50 ms of the request, which no client can promise on a busy machine."""

import time
from collections.abc import Callable

PROMPT_S = 0.04
"""The node's kernel counts in ticks of up to 10 ms."""
PATIENCE_S = 60

Fetch = Callable[[], bool]
"""Returns whether it got the issued keys, or false for a 400. Anything else is its own failure."""


def check(issue: Callable[[], Fetch]) -> None:
    """A second fetch must be refused. Only if the first is seen to be late may it be served, and new keys are then tried."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        fetch = issue()
        began = time.monotonic()
        assert fetch(), "the first fetch was refused"
        took = time.monotonic() - began
        if not fetch():
            return
        assert took >= PROMPT_S, f"a key was served twice, after a fetch of {took:.3f} s"
    raise AssertionError("no second fetch was refused")
