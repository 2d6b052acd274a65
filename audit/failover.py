"""A caller that knows several machines, and switches as docs/standbys.md tells it to."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from audit.client import Reply
from audit.plan import node_of
from audit.record import BROKEN

SILENCE_S = 0.05
AFTER_ERROR_S = 0.2
PASSING_REFUSALS = {"catching_up", "overloaded"}


class Try(NamedTuple):
    machine: str
    start: float
    end: float
    reply: Reply

    @property
    def found_dead(self) -> bool:
        return self.reply.status == BROKEN and self.reply.opened < self.start

    @property
    def speaks_for_node(self) -> bool:
        """Whether its node's other machine would only say the same."""
        return self.reply.status > 0 and self.reply.note not in PASSING_REFUSALS


def deciding(tries: list[Try]) -> Try:
    """The first success, or else the error that leaves the most hope of any node's."""
    for one in tries:
        if one.reply.status == 200:
            return one
    ranked = sorted(
        tries, key=lambda t: (t.speaks_for_node, t.reply.status > 0, not t.found_dead)
    )
    verdicts = {node_of(one.machine): one for one in ranked}
    hope = {503: 3, 400: 2, 401: 1}
    return max(verdicts.values(), key=lambda one: hope.get(one.reply.status, 0))


async def ask(
    machines: list[str], post: Callable[[str], Awaitable[Reply]]
) -> list[Try]:
    """Asks the machines in order until one serves. Returns every try, as they ended."""
    tries: list[Try] = []
    unasked = list(machines)
    running: set[asyncio.Task[Try]] = set()

    async def attempt(machine: str) -> Try:
        start = time.time()
        reply = await post(machine)
        tries.append(Try(machine, start, time.time(), reply))
        return tries[-1]

    while unasked or running:
        if unasked:
            running.add(asyncio.create_task(attempt(unasked.pop(0))))
        refused = any(one.reply.status > 0 for one in tries)
        patience = SILENCE_S if unasked else AFTER_ERROR_S if refused else None
        ended, running = await asyncio.wait(
            running, timeout=patience, return_when=asyncio.FIRST_COMPLETED
        )
        if any(one.reply.status == 200 for one in tries) or not (ended or unasked):
            break
        for one in (task.result() for task in ended):
            if one.found_dead:
                unasked.append(one.machine)
            elif one.speaks_for_node:
                unasked = [m for m in unasked if node_of(m) != node_of(one.machine)]
    for task in running:
        task.cancel()
    if running:
        await asyncio.wait(running)
    return tries
