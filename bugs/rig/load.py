"""Calls in the background, or on a schedule."""

import asyncio
import json
import multiprocessing
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple, Self

from bugs.rig.client import (
    NO_ANSWER,
    Client,
    Reply,
    content_length,
    ids,
    key_path,
    request,
)
from bugs.rig.tools import now

PROMISED_S = 0.2
FORK = multiprocessing.get_context("fork")
"""For load that must not share an interpreter with the calls that are timed."""


class Call(NamedTuple):
    began: float
    outcome: str
    took: float


def misses(calls: Iterable[Call]) -> int:
    return sum(call.outcome != "ok" or call.took > PROMISED_S for call in calls)


def tally(calls: Iterable[Call]) -> dict[str, int]:
    return dict(Counter(call.outcome + " late" * (call.took > PROMISED_S) for call in calls))


class Background(threading.Thread):
    """While entered, repeats an action that returns its outcome, one at a time."""

    def __init__(self, hertz: float, action: Callable[[], str]) -> None:
        super().__init__(daemon=True)
        self.hertz, self.action, self.is_over = hertz, action, False
        self.calls: list[Call] = []

    def run(self) -> None:
        due = now()
        while not self.is_over:
            began, outcome = now(), self.action()
            self.calls.append(Call(began, outcome, now() - began))
            due = max(due + 1 / self.hertz, now())
            time.sleep(max(0, due - now()))

    def since(self, start: float) -> list[Call]:
        return [call for call in self.calls if call.began >= start]

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over = True
        self.join()


class Pool:
    """Kept connections like a client's, as many as are in use at once."""

    def __init__(self, like: Client) -> None:
        self.like = like
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(*self.like.address, ssl=self.like.tls, limit=1 << 20)

    async def call(self, other: str, verb: str, body: object) -> Reply:
        try:
            async with asyncio.timeout(self.like.timeout):
                self.idle = [(reader, writer) for reader, writer in self.idle if not reader.at_eof()]
                reader, writer = self.idle.pop() if self.idle else await self.connect()
                writer.write(request("POST", key_path(other, verb), body))
                head = await reader.readuntil(b"\r\n\r\n")
                data = await reader.readexactly(content_length(head))
        except (OSError, asyncio.IncompleteReadError):
            return Reply(NO_ANSWER)
        self.idle.append((reader, writer))
        return Reply(int(head[9:12]), json.loads(data))


async def rekeys_on_schedule(
    master: Client, slave: Client, hertz: float, seconds: float, body: object = None, warm: int = 8
) -> list[Call]:
    """Begins each rekey when it is due, however slow the earlier ones are, with `warm` connections open."""
    masters, slaves = Pool(master), Pool(slave)
    for pool in masters, slaves:
        pool.idle = [await pool.connect() for _ in range(warm)]

    async def rekey(delay: float) -> Call:
        await asyncio.sleep(delay)
        began, issued = now(), await masters.call(slave.app, "enc_keys", body)
        outcome = issued.outcome
        if outcome == "ok":
            got = await slaves.call(master.app, "dec_keys", ids(issued.keys))
            outcome = (
                f"dec_keys {got.outcome}" if got.status != 200 else "ok" if got.keys == issued.keys else "mismatch"
            )
        return Call(began, outcome, now() - began)

    calls = await asyncio.gather(*(rekey(tick / hertz) for tick in range(int(hertz * seconds))))
    for _, writer in masters.idle + slaves.idle:
        writer.transport.abort()
    return calls
