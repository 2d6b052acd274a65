"""Plays the pairs, once a second each, and writes down every call. It judges nothing."""

import asyncio
import gc
import json
import os
import random
import resource
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cache
from multiprocessing import get_context
from pathlib import Path
from typing import Any, TextIO

from audit.client import Application, Identity, Reply
from audit.plan import Pair, outsider
from audit.record import BROKEN, HUNG_UP, Call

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
PAIRS_PER_PROCESS = 375
STALL_S = 0.05


@dataclass
class Job:
    pairs: list[Pair]
    identities: dict[str, Identity]
    folder: Path
    seed: int
    start: float
    end: float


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

    def write(self, r: Rekey, op: str, token: str, start: float, reply: Reply) -> None:
        head = r.pair.number, r.due, r.style, op, token, start, time.time()
        call = Call(*head, reply.status, reply.note, r.ids, reply.keys)
        self.calls.write(json.dumps(call) + "\n")

    async def enc(self, r: Rekey) -> Reply:
        start, path = time.time(), f"{r.pair.slave}/enc_keys"
        request = REQUESTS.get(r.style, {})
        reply = await self.app(r.pair.master).post(path, request, r.token, False)
        self.write(r, "enc", r.token, start, reply)
        return reply

    async def dec(
        self, r: Rekey, op: str, token: str, who: tuple[str, str] | None = None
    ) -> Reply:
        caller, master = who or (r.pair.slave, r.pair.master)
        start, request = time.time(), {"key_IDs": [{"key_ID": i} for i in r.ids]}
        path, hang_up = f"{master}/dec_keys", op == "hang-up"
        reply = await self.app(caller).post(path, request, token, hang_up)
        self.write(r, "dec" if hang_up else op, token, start, reply)
        return reply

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
        for turn in range(round(self.job.end - self.job.start)):
            due = self.job.start + phase + turn
            style = chance.choices(list(STYLES), list(STYLES.values()))[0]
            careful = pair.number % 2 == 0 or style in ("retried", "hung-up")
            # Pairs share their tokens' values, which nodes must keep apart.
            token = f"{self.job.start}-{turn}" if careful and style != "raced" else ""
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
        while (start := time.time() + 0.02) < job.end + 1:
            await asyncio.sleep(0.02)
            probe()
            if (end := time.time()) > start + STALL_S:
                print([start, end], file=stalls)


async def play_all(job: Job) -> None:
    name = str(job.pairs[0].number)
    with (job.folder / f"calls-{name}.jsonl").open("w") as calls:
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
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    # A full collection would stall every pair in this process.
    gc.set_threshold(2000, 10, 1_000_000)
    asyncio.run(task(job))


async def record(job: Job) -> None:
    rows = "".join(json.dumps(pair) + "\n" for pair in job.pairs)
    (job.folder / "pairs.jsonl").write_text(rows)
    count = -(-len(job.pairs) // PAIRS_PER_PROCESS)
    shards = [replace(job, pairs=job.pairs[n::count]) for n in range(count)]
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(count + 1, get_context("spawn")) as pool:
        await asyncio.gather(
            loop.run_in_executor(pool, work, watch_disk, job),
            *(loop.run_in_executor(pool, work, play_all, shard) for shard in shards),
        )
