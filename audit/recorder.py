"""Plays the pairs, once a second each, and writes down every call. It judges nothing."""

import asyncio
import gc
import json
import os
import random
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cache
from multiprocessing import get_context
from pathlib import Path
from typing import Any, TextIO

from audit.client import Application, Identity, Reply
from audit.plan import Link, Pair, outsider
from audit.record import BROKEN, HUNG_UP, Call, Stall

# How often, in 1,000 rekeys, a pair behaves in each way. audit/README.md explains them.
STYLES = {
    "plain": 890,
    "late": 50,
    "twice": 15,
    "twice-later": 15,
    "stolen": 5,
    "retried": 10,
    "hung-up": 2,
    "raced": 2,
    "batch": 5,
    "shielded": 5,
    "abandoned": 1,
}
BATCH_KEYS, BATCH_BITS = 3, 128
REQUESTS: dict[str, Any] = {
    "batch": {"number": BATCH_KEYS, "size": BATCH_BITS},
    "shielded": {"extension_mandatory": [{"keybraid_shielded": True}]},
}
LONGEST_DELAY_S = 20.0
COLLECT_AFTER_END_S = 30.0
# Few enough that a process remakes all its connections well within the 2 s of grace.
PAIRS_PER_PROCESS = 125
STALL_S = 0.02


@dataclass
class Job:
    pairs: list[Pair]
    links: list[Link]
    identities: dict[str, Identity]
    folder: Path
    seed: int
    start: float
    turns: int
    shares_disk: bool  # With the nodes, so that its slow syncs are theirs too.

    @property
    def end(self) -> float:
        return self.start + self.turns


@dataclass
class Rekey:
    pair: Pair
    due: float
    style: str
    token: str
    ids: list[str]
    delay: float


async def sleep_until(moment: float) -> None:
    await asyncio.sleep(moment - time.time())


class Player:
    def __init__(self, job: Job, calls: TextIO, tasks: asyncio.TaskGroup) -> None:
        self.job, self.calls, self.tasks = job, calls, tasks
        self.app = cache(lambda name: Application(job.identities[name]))

    def write(self, r: Rekey, op: str, token: str, start: float, reply: Reply) -> Call:
        due, start, end, opened = (
            round(moment, 5) for moment in (r.due, start, time.time(), reply.opened)
        )
        head = r.pair.number, due, r.style, op, token, start, end
        call = Call(
            *head, reply.status, reply.note, r.ids, reply.keys, opened, reply.resent
        )
        self.calls.write(json.dumps(call) + "\n")
        return call

    async def call(
        self, r: Rekey, op: str, token: str, caller: str, path: str, request: Any
    ) -> Call:
        """Repeats a call for as long as kept connections fail it, and records each try."""
        hang_up = op == "hang-up"
        while True:
            start = time.time()
            reply = await self.app(caller).post(path, request, token, hang_up)
            call = self.write(r, "dec" if hang_up else op, token, start, reply)
            if not call.found_dead:
                return call

    async def enc(self, r: Rekey) -> Call:
        path, request = f"{r.pair.slave}/enc_keys", REQUESTS.get(r.style, {})
        return await self.call(r, "enc", r.token, r.pair.master, path, request)

    async def dec(
        self, r: Rekey, op: str, token: str, who: tuple[str, str] | None = None
    ) -> Call:
        caller, master = who or (r.pair.slave, r.pair.master)
        request = {"key_IDs": [{"key_ID": i} for i in r.ids]}
        return await self.call(r, op, token, caller, f"{master}/dec_keys", request)

    async def insist(self, r: Rekey, op: str, token: str) -> None:
        """Asks until the node gives the key or a final answer."""
        while time.time() < self.job.end + COLLECT_AFTER_END_S:
            if 200 <= (await self.dec(r, op, token)).status < 500:
                return
            await asyncio.sleep(0.25)

    async def later(self, r: Rekey, op: str, token: str) -> None:
        await sleep_until(min(r.due + r.delay, self.job.end))
        await self.insist(r, op, token)

    async def steal(self, r: Rekey) -> None:
        pair = r.pair
        for who in [
            (outsider(pair.target), pair.master),
            (outsider(pair.source), pair.master),
            (pair.slave, outsider(pair.source)),
            (pair.master, pair.slave),
        ]:
            await self.dec(r, "steal", r.token, who)
        await self.insist(r, "dec", r.token)

    async def rekey(self, r: Rekey) -> None:
        reply = await self.enc(r)
        while r.token and reply.status <= BROKEN and time.time() < r.due + 3:
            await asyncio.sleep(0.25)
            reply = await self.enc(r)
        if reply.status != 200:
            return
        if r.style == "retried":
            await self.enc(r)
        r.ids = [key_id for key_id, _ in reply.keys]
        if r.style != "abandoned":
            self.tasks.create_task(self.collect(r))

    async def collect(self, r: Rekey) -> None:
        if r.style == "late":
            return await self.later(r, "dec", r.token)
        if r.style == "stolen":
            return await self.steal(r)
        if r.style == "hung-up":
            await self.dec(r, "hang-up", r.token)
        if r.style == "raced":
            self.tasks.create_task(self.insist(r, "dec", r.token))
        await self.insist(r, "dec", r.token)
        if r.style == "twice":
            await self.dec(r, "again", "")
        elif r.style == "twice-later":
            await self.later(r, "again", "")
        elif r.style == "retried":
            await self.dec(r, "again", r.token)

    async def play(self, pair: Pair) -> None:
        chance = random.Random(f"{self.job.seed} {pair.number}")
        phase = chance.random()
        await sleep_until(self.job.start - 5 + 3 * phase)
        for app in self.app(pair.master), self.app(pair.slave):
            app.idle.append(await app.connect())
        for turn in range(self.job.turns):
            due = self.job.start + phase + turn
            style = chance.choices(list(STYLES), list(STYLES.values()))[0]
            careful = pair.number % 2 == 0 or style == "retried"
            # Pairs share their tokens' values, which nodes must keep apart.
            token = (
                f"{self.job.start:.0f}-{turn}" if careful and style != "raced" else ""
            )
            r = Rekey(pair, due, style, token, [], chance.uniform(1, LONGEST_DELAY_S))
            await sleep_until(due)
            if time.time() < due + 1:
                await self.rekey(r)
            else:
                self.write(r, "skip", "", due, Reply(HUNG_UP, "skipped", []))


async def note_stalls(job: Job, name: str, probe: Callable[[], None]) -> None:
    """Notes when a timer, and then `probe`, take long: the machine's own delays."""
    await sleep_until(job.start)
    with (job.folder / f"stalls-{name}.jsonl").open("w") as stalls:
        while (start := time.time() + 0.01) < job.end + 1:
            await asyncio.sleep(0.01)
            probe()
            if (end := time.time()) > start + STALL_S:
                print(json.dumps(Stall(name, start, end)), file=stalls)


async def play_all(job: Job) -> None:
    name = str(job.pairs[0].number)
    with (job.folder / f"calls-{name}.jsonl").open("x") as calls:
        async with asyncio.TaskGroup() as tasks:
            player = Player(job, calls, tasks)
            for pair in job.pairs:
                player.app(pair.master), player.app(pair.slave)
                tasks.create_task(player.play(pair))
            tasks.create_task(note_stalls(job, name, lambda: None))


async def watch_disk(job: Job) -> None:
    with (job.folder / "sync-probe").open("wb", buffering=0) as file:

        def sync() -> None:
            os.pwrite(file.fileno(), b"x", 0)
            os.fdatasync(file.fileno())

        await note_stalls(job, "disk", sync)


def work(task: Callable[[Job], Coroutine[None, None, None]], job: Job) -> None:
    # A full collection would stall every pair in this process.
    gc.set_threshold(2000, 10, 1_000_000)
    asyncio.run(task(job))


async def record(job: Job, shard: int = 0, shards: int = 1) -> None:
    """Plays one of `shards` equal parts of the pairs. Their files make one record."""
    count = shards * -(-len(job.pairs) // (PAIRS_PER_PROCESS * shards))
    run = {"pairs": job.pairs, "links": job.links, "turns": job.turns}
    (job.folder / "run.json").write_text(json.dumps(run | {"processes": count}))
    parts = [replace(job, pairs=job.pairs[n::count]) for n in range(count)]
    work_list = [(play_all, part) for part in parts[shard::shards]]
    if job.shares_disk:
        work_list.append((watch_disk, job))
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(len(work_list), get_context("spawn")) as pool:
        await asyncio.gather(*(loop.run_in_executor(pool, work, *w) for w in work_list))
