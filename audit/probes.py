"""Promises that a load does not exercise, each tried on a four-node network of its own.

A probe yields what it found broken. With `sabotaged`, its network is set up so that the
promise does not hold, and the probe must notice.
"""

import asyncio
import shutil
import signal
import time
from collections.abc import AsyncIterator, Callable

from audit.bench import Bench
from audit.client import Reply
from audit.record import BROKEN, UNSENT

LIFETIME_S, QUOTA = 6, 5
# Expiry runs once a second, and the slave's node reports a collection after 1.4 s.
LAG_S = 3.0
SHUT_OUT = UNSENT, BROKEN, 401
Broken = AsyncIterator[str]


async def expiry(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start(limits={} if sabotaged else {"key_lifetime_s": LIFETIME_S})
    early, late = await bench.key("alice", "bob"), await bench.key("alice", "bob")
    await asyncio.sleep(LIFETIME_S - 2)
    if (await bench.dec("bob", "alice", early)).keys != early.keys:
        yield "a key went before its lifetime ended"
    await asyncio.sleep(2 + LAG_S)
    if (await bench.dec("bob", "alice", late)).status != 400:
        yield "a key outlived its lifetime"
    if ("expired", late.keys[0][0]) not in [e[:2] for e in await bench.trail()]:
        yield "the trail lacks an expiry"


async def quota(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start(limits={"quota_keys": QUOTA + sabotaged})
    held = [await bench.key("alice", "bob") for _ in range(QUOTA - 1)]
    if (await bench.enc("alice", "bob", number=2)).note != "quota":
        yield "a batch passed the quota"
    else:
        held.append(await bench.key("alice", "bob"))
    if (await bench.enc("alice", "dave")).note != "quota":
        yield "another slave got round the quota"
    if (await bench.enc("carol", "dave")).status != 200:
        yield "one master's quota stopped another"
    await bench.dec("bob", "alice", held[0])
    await asyncio.sleep(LAG_S)
    if (await bench.enc("alice", "bob")).status != 200:
        yield "a collected key still counts"


async def priorities(bench: Bench, sabotaged: bool) -> Broken:
    """The links carry 60 keys a second or so. Each class asks for 40."""
    classes = ["critical", "normal", "bulk"]
    given = classes[::-1] if sabotaged else classes
    await bench.start(kbps=8, priorities=dict(zip(classes, given, strict=True)))
    zero, settle_s, length_s = time.time(), 15, 25

    async def ask(master: str, turn: int) -> Reply:
        await asyncio.sleep(zero + turn / 4 - time.time())
        return await bench.enc(master, "bob", number=10)

    async def share(master: str) -> tuple[float, set[str]]:
        replies = [await ask(master, turn) for turn in range(4 * length_s)]
        settled = replies[4 * settle_s :]
        reasons = {reply.note for reply in settled if reply.status != 200}
        return sum(reply.status == 200 for reply in settled) / len(settled), reasons

    shares, reasons = zip(*await asyncio.gather(*map(share, classes)), strict=True)
    critical, normal, bulk = shares
    if critical < 1:
        yield f"critical keys were refused while others were served: {shares}"
    if bulk > 0.05 or not 0.25 < normal < 1:
        yield f"normal keys did not come before bulk: {shares}"
    if other := set().union(*reasons) - {"shortage"}:
        yield f"a shortage was refused as {other}"


async def revocation(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start()
    await bench.dec("bob", "alice", await bench.key("alice", "bob"))
    waiting = await bench.key("alice", "bob")
    await bench.cluster.copy_disk("east")
    if not sabotaged:
        await bench.command("admin", "revoke", "bob")
    for when in "on its open connection", "on a new one", "after an old disk":
        if when == "after an old disk":
            await bench.restart("east", "old")
        if (await bench.dec("bob", "alice", waiting)).status not in SHUT_OUT:
            yield f"a revoked application was answered {when}"
    if (await bench.enc("alice", "bob")).status != 400:
        yield "a key was issued for a revoked application"
    if not sabotaged:
        await bench.command("admin", "enrol", "bob", "--node", "east")
    # The application was made, with its old certificate, before it was enrolled again.
    fresh = await bench.key("alice", "bob")
    if (await bench.dec("bob", "alice", fresh)).status not in SHUT_OUT:
        yield "enrolling a name again revived its old certificate"
    bench.app.cache_clear()
    if (await bench.dec("bob", "alice", fresh)).keys != fresh.keys:
        yield "the new certificate did not get its key"


async def leaked_certificate(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start()
    leaked = bench.cluster.folder / "leaked.pem"
    shutil.copy(bench.cluster.dir / "apps/alice.pem", leaked)
    await bench.key("alice", "bob")
    await bench.command("admin", "renew")
    if (await bench.enc("alice", "bob")).status != 200:
        yield "renewal closed a connection, or stopped service"
    if not sabotaged:
        await bench.command("admin", "revoke-cert", str(leaked))
    for when in "on its open connection", "on a new one":
        if (await bench.enc("alice", "bob")).status not in SHUT_OUT:
            yield f"a revoked certificate was answered {when}"
    bench.app.cache_clear()
    if (await bench.enc("alice", "bob")).status != 200:
        yield "the renewed certificate was refused"


async def master_down(bench: Bench, sabotaged: bool) -> Broken:
    """The slave's node has its own copy of a key as soon as the master does."""
    await bench.start()
    reply = await bench.key("alice", "bob")
    bench.cluster.signal(["west"], signal.SIGKILL)
    if sabotaged:
        await bench.restart("east", "empty")
    if (await bench.dec("bob", "alice", reply)).keys != reply.keys:
        yield "a key could not be collected while the master's node was down"


async def restriction(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start()
    if not sabotaged:
        await bench.command("admin", "restrict", "bob", "alice")
    await bench.key("alice", "bob")
    for master, slave in ("carol", "bob"), ("bob", "carol"):
        if (await bench.enc(master, slave)).status != 401:
            yield f"{master} paired with {slave}"


async def single_path(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start()
    flags = [] if sabotaged else ["--refuse-single-path"]
    await bench.command("admin", "enrol", "erin", "--node", "east", *flags)
    bench.homes["erin"] = "east"
    await bench.command("admin", "retire-link", "west", "north")
    if "single_path" not in (await bench.key("alice", "bob")).note:
        yield "a key that took one path was not marked"
    if (await bench.enc("alice", "erin")).status != 503:
        yield "a key that took one path went to an application that refuses them"
    shielded = [{"keybraid_shielded": True}]
    if (await bench.enc("alice", "bob", extension_mandatory=shielded)).status != 503:
        yield "a shielded key was served over one path"


async def trail(bench: Bench, sabotaged: bool) -> Broken:
    """The trail lists just what the applications got, even after both nodes crash."""
    await bench.start()
    expected = []
    for turn in range(20):
        master, slave = [("alice", "bob"), ("dave", "carol")][turn % 2]
        reply = await bench.key(master, slave)
        expected.append(("issued", reply.keys[0][0], master, slave))
        if turn % 5 and (await bench.dec(slave, master, reply)).status == 200:
            expected.append(("delivered", reply.keys[0][0], master, slave))
    await asyncio.sleep(1)  # Twice the time for which a crash may lose entries.
    await bench.restart("west", "kept")
    await bench.restart("east", "empty" if sabotaged else "kept")
    if sorted(await bench.trail()) != sorted(expected):
        yield "the trail differs from what the applications got"


async def export(bench: Bench, sabotaged: bool) -> Broken:
    await bench.start()
    reply = await bench.key("alice", "bob")
    await asyncio.sleep(1)
    text = await bench.command("audit", "export", "--node", "west")
    if not await bench.verifies(text):
        yield "a true export did not verify"
    forged = text if sabotaged else text.replace('"alice"', '"carol"')
    if await bench.verifies(forged):
        yield "an altered export verified"
    if reply.keys[0][0] not in text or reply.keys[0][1] in text:
        yield "an export lacks a key's ID, or has the key"


PROBES: list[Callable[[Bench, bool], Broken]] = [
    expiry,
    quota,
    priorities,
    revocation,
    leaked_certificate,
    master_down,
    restriction,
    single_path,
    trail,
    export,
]
