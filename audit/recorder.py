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
from typing import Any, NamedTuple, TextIO

from audit import failover
from audit.client import Application, Reply, identity
from audit.failover import Try
from audit.plan import COPY, STANDBY, Link, Pair, node_of, outsider
from audit.record import BROKEN, HUNG_UP, Call, Stall

# How often, in 1,000 rekeys, a pair behaves in each way. audit/README.md explains them.
STYLES = {
    "plain": 888,
    "late": 50,
    "twice": 15,
    "twice-later": 15,
    "stolen": 5,
    "retried": 10,
    "hung-up": 2,
    "hung-up-long": 2,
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
SWEEP_S = 120.0
# Few enough that a process remakes all its connections well within the 2 s of grace.
PAIRS_PER_PROCESS = 125
STALL_S = 0.02
# For so long after a move begins, the application favours each of its nodes in turn.
UNDECIDED_S = 10.0


class Window(NamedTuple):
    """A time during which applications know of a further node or machine."""

    name: str
    start: float
    end: float


@dataclass
class Job:
    pairs: list[Pair]
    links: list[Link]
    net: Path  # Made by `bundle` or `up`.
    urls: dict[str, str]  # By machine.
    homes: dict[str, str]  # Each application's first node.
    moves: dict[str, Window]  # By application.
    copies: list[Window]
    plain: bool  # Whether no call has an Idempotency-Key.
    folder: Path
    seed: int
    start: float
    turns: int
    shares_disk: bool  # With the nodes, so that its slow syncs are theirs too.

    @property
    def end(self) -> float:
        return self.start + self.turns

    def nodes(self, app: str, now: float) -> list[str]:
        home, move = self.homes[app], self.moves.get(app)
        if not move or now < move.start:
            return [home]
        return (
            [home, move.name] if now < move.end and int(now) % 2 else [move.name, home]
        )

    def machines(self, node: str, now: float) -> list[str]:
        copies = [
            copy.name
            for copy in self.copies
            if copy.start <= now < copy.end and node_of(copy.name) == node
        ]
        return [m for m in (node, node + STANDBY) if m in self.urls] + copies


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
        self.identity = cache(lambda app: identity(job.net, app))
        self.app = cache(
            lambda app, machine: Application(self.identity(app), job.urls[machine])
        )
        self.answered_last: dict[str, str] = {}
        self.lacking: dict[tuple[float, int], Rekey] = {}  # By due time and pair.

    def write(self, r: Rekey, op: str, token: str, one: Try, superseded: bool) -> Call:
        reply = one.reply
        due, start, end, opened = (
            round(moment, 5) for moment in (r.due, one.start, one.end, reply.opened)
        )
        head = r.pair.number, due, r.style, op, token, start, end
        answer = reply.status, reply.note, r.ids, reply.keys
        call = Call(*head, *answer, opened, reply.resent, one.machine, superseded)
        self.calls.write(json.dumps(call) + "\n")
        return call

    def order(self, app: str) -> list[str]:
        """Whom to ask. Every other second, a second copy of a machine comes first."""
        now, last = time.time(), self.answered_last.get(app)

        def rank(machine: str) -> int:
            return (-1, 2)[int(now) % 2] if machine.endswith(COPY) else machine != last

        return [
            machine
            for node in self.job.nodes(app, now)
            for machine in sorted(self.job.machines(node, now), key=rank)
        ]

    async def call(
        self, r: Rekey, op: str, token: str, caller: str, path: str, request: Any
    ) -> Call:
        """Makes a call of as many machines as it takes, and records each try."""
        hang_up, machines = op == "hang-up", self.order(caller)
        tries = await failover.ask(
            machines[:1] if hang_up else machines,
            lambda m: self.app(caller, m).post(path, request, token, hang_up),
        )
        op, deciding = "dec" if hang_up else op, failover.deciding(tries)
        for one in tries:
            if one is not deciding:
                self.write(r, op, token, one, superseded=True)
        if deciding.reply.status == 200:
            self.answered_last[caller] = deciding.machine
        for machine in machines:
            if (
                machine != deciding.machine
                and self.app(caller, machine).needs_warming()
            ):
                self.tasks.create_task(self.app(caller, machine).warm())
        return self.write(r, op, token, deciding, superseded=False)

    async def enc(self, r: Rekey) -> Call:
        path, request = f"{r.pair.slave}/enc_keys", REQUESTS.get(r.style, {})
        return await self.call(r, "enc", r.token, r.pair.master, path, request)

    async def dec(
        self, r: Rekey, op: str, token: str, who: tuple[str, str] | None = None
    ) -> Call:
        caller, master = who or (r.pair.slave, r.pair.master)
        request = {"key_IDs": [{"key_ID": i} for i in r.ids]}
        call = await self.call(r, op, token, caller, f"{master}/dec_keys", request)
        if call.status == 200:
            self.lacking.pop((r.due, r.pair.number), None)
        return call

    async def insist(self, r: Rekey, op: str, token: str) -> None:
        """Asks until the node gives the key or a final answer."""
        while time.time() < self.job.end + COLLECT_AFTER_END_S:
            if (await self.dec(r, op, token)).status in (200, 400):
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
            self.lacking[r.due, r.pair.number] = r
            self.tasks.create_task(self.collect(r))

    async def collect(self, r: Rekey) -> None:
        if r.style == "late":
            return await self.later(r, "dec", r.token)
        if r.style == "stolen":
            return await self.steal(r)
        if r.style.startswith("hung-up"):
            await self.dec(r, "hang-up", r.token)
        if r.style == "hung-up-long":
            return await self.later(r, "dec", r.token)
        if r.style == "raced":
            self.tasks.create_task(self.insist(r, "dec", r.token))
        await self.insist(r, "dec", r.token)
        if r.style == "twice":
            await self.dec(r, "again", "")
        elif r.style == "twice-later":
            await self.later(r, "again", "")
        elif r.style == "retried":
            await self.dec(r, "again", r.token)

    async def sweep(self) -> None:
        """Asks gently for what slaves still lack, to tell a lost key from a withheld one.

        The newest goes first, so that collecting it has every chance to harm the rest.
        """
        give_up = time.time() + SWEEP_S
        while self.lacking and time.time() < give_up:
            for key, r in sorted(self.lacking.items(), reverse=True):
                if time.time() > give_up:
                    return
                if (await self.dec(r, "sweep", r.token)).status == 400:
                    del self.lacking[key]
            await asyncio.sleep(bool(self.lacking))

    async def play(self, pair: Pair) -> None:
        chance = random.Random(f"{self.job.seed} {pair.number}")
        phase = chance.random()
        moves = [
            m for app, m in self.job.moves.items() if app in (pair.master, pair.slave)
        ]
        await sleep_until(self.job.start - 5 + 3 * phase)
        for app in pair.master, pair.slave:
            for machine in self.order(app):
                await self.app(app, machine).warm()
        for turn in range(self.job.turns):
            due = self.job.start + phase + turn
            style = chance.choices(list(STYLES), list(STYLES.values()))[0]
            if self.job.plain and style == "retried":
                style = "plain"
            if any(0 < move.start - due < LONGEST_DELAY_S / 2 for move in moves):
                style = chance.choice([style, "late"])  # So that keys wait across it.
            careful = not self.job.plain and (
                pair.number % 2 == 0 or style == "retried"
            )
            # Pairs share their tokens' values, which nodes must keep apart.
            token = (
                f"{self.job.start:.0f}-{turn}" if careful and style != "raced" else ""
            )
            r = Rekey(pair, due, style, token, [], chance.uniform(1, LONGEST_DELAY_S))
            await sleep_until(due)
            if time.time() < due + 1:
                await self.rekey(r)
            else:
                skipped = Try(
                    pair.source, due, time.time(), Reply(HUNG_UP, "skipped", [])
                )
                self.write(r, "skip", "", skipped, superseded=False)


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
                player.identity(pair.master), player.identity(pair.slave)
                tasks.create_task(player.play(pair))
            tasks.create_task(note_stalls(job, name, lambda: None))
        async with asyncio.TaskGroup() as player.tasks:
            await player.sweep()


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
    paired = [node_of(machine) for machine in job.urls if machine.endswith(STANDBY)]
    run = {
        "pairs": job.pairs,
        "links": job.links,
        "turns": job.turns,
        "standbys": paired,
    }
    (job.folder / "run.json").write_text(json.dumps(run | {"processes": count}))
    parts = [replace(job, pairs=job.pairs[n::count]) for n in range(count)]
    work_list = [(play_all, part) for part in parts[shard::shards]]
    if job.shares_disk:
        work_list.append((watch_disk, job))
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(len(work_list), get_context("spawn")) as pool:
        await asyncio.gather(*(loop.run_in_executor(pool, work, *w) for w in work_list))
