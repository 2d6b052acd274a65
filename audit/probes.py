"""Promises that a load does not exercise, each tried on a four-node network of its own.

A probe yields what it found broken. With `sabotaged`, its network is set up so that the
promise does not hold, and the probe must notice.
"""

import asyncio
import shutil
import signal
import time
from collections.abc import AsyncIterator, Callable

from audit.client import Reply
from audit.record import BROKEN, UNSENT
from audit.rig import Rig

LIFETIME_S, QUOTA = 6, 5
MOVED_ON_AFTER_S, READ_EVERY_S = 60.0, 2.0
CONNECTIONS_PER_APPLICATION = 1024
# Expiry runs once a second, and the slave's node reports a collection after 1.4 s.
LAG_S = 3.0
SHUT_OUT = UNSENT, BROKEN, 401
Broken = AsyncIterator[str]


async def expiry(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start(limits={} if sabotaged else {"key_lifetime_s": LIFETIME_S})
    early, late = await rig.key("alice", "bob"), await rig.key("alice", "bob")
    await asyncio.sleep(LIFETIME_S - 2)
    if (await rig.dec("bob", "alice", early)).keys != early.keys:
        yield "a key went before its lifetime ended"
    await asyncio.sleep(2 + LAG_S)
    if (await rig.dec("bob", "alice", late)).status != 400:
        yield "a key outlived its lifetime"
    if ("expired", late.keys[0][0]) not in [e[:2] for e in await rig.trail()]:
        yield "the trail lacks an expiry"


async def finishing(rig: Rig, sabotaged: bool) -> Broken:
    """A key is finished by what its slave does, and not by time."""
    await rig.start(limits={"key_lifetime_s": LIFETIME_S} if sabotaged else {})
    unread, exact, passed = [await rig.key("alice", "bob") for _ in range(3)]
    await rig.dec("bob", "alice", passed, "passed")
    await rig.dec("bob", "alice", await rig.key("alice", "bob"))
    await rig.dec("bob", "alice", exact, "exact")
    await rig.dec("bob", "alice", unread, hang_up=True)
    await asyncio.sleep(MOVED_ON_AFTER_S + 1)
    if (await rig.dec("bob", "alice", unread)).keys != unread.keys:
        yield "a reply that was not read could not be had a minute later"
    if (await rig.dec("bob", "alice", unread)).status != 400:
        yield "a key was given again after its reply was plainly read"
    if (await rig.dec("bob", "alice", exact)).status != 400:
        yield "a key that was read was given to a call without its Idempotency-Key"
    if (await rig.dec("bob", "alice", exact, "exact")).keys != exact.keys:
        yield "a retry was not exact a minute later"
    if (await rig.dec("bob", "alice", passed, "passed")).keys != passed.keys:
        yield "a slave that had only been away for a minute was taken to have moved on"
    await rig.dec("bob", "alice", unseen := await rig.key("alice", "bob"), hang_up=True)
    for _ in range(int(MOVED_ON_AFTER_S / READ_EVERY_S) + 2):
        await rig.dec("bob", "alice", await rig.key("alice", "bob"))
        await asyncio.sleep(READ_EVERY_S)
    if (await rig.dec("bob", "alice", passed, "passed")).status != 400:
        yield "a key was kept after its slave had moved on"
    if (await rig.dec("bob", "alice", unseen)).keys != unseen.keys:
        yield "later keys finished one that was never read"


async def unread_replies(rig: Rig, sabotaged: bool) -> Broken:
    """A slave that gave up on a slow node has not moved on, whatever was written to it."""
    await rig.start(limits={"key_lifetime_s": LIFETIME_S} if sabotaged else {})
    issued = [await rig.key("alice", "bob") for _ in range(3)]
    for rest, reply in zip((0, 1, MOVED_ON_AFTER_S + 1), issued, strict=True):
        await asyncio.sleep(rest)
        await rig.app("bob").warm()
        rig.cluster.signal(["east"], signal.SIGSTOP)
        await rig.dec("bob", "alice", reply, hang_up=True)
        await asyncio.sleep(0.2)
        rig.cluster.signal(["east"], signal.SIGCONT)
    await asyncio.sleep(LAG_S)
    if (await rig.dec("bob", "alice", issued[0])).keys != issued[0].keys:
        yield "replies to closed connections finished a key that was never read"


async def unfinished_limit(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start(limits={"quota_keys": QUOTA + sabotaged})
    handed = []
    for turn in range(QUOTA + 1):
        handed.append(await rig.key("alice", "bob"))
        await rig.dec("bob", "alice", handed[turn], str(turn))
    for turn, reply in enumerate(handed):
        kept = (await rig.dec("bob", "alice", reply, str(turn))).keys == reply.keys
        if kept != (turn > 0):
            yield f"unfinished key {turn} was {'kept' if kept else 'dropped'}"


async def quota(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start(limits={"quota_keys": QUOTA + sabotaged})
    held = [await rig.key("alice", "bob") for _ in range(QUOTA - 1)]
    if (await rig.enc("alice", "bob", number=2)).note != "quota":
        yield "a batch passed the quota"
    else:
        held.append(await rig.key("alice", "bob"))
    if (await rig.enc("alice", "dave")).status != 200:
        yield "one pair's quota stopped its master's other pair"
    if (await rig.enc("carol", "dave")).status != 200:
        yield "one master's quota stopped another"
    await rig.dec("bob", "alice", held[0])
    if (await rig.enc("alice", "bob")).status != 200:
        yield "a collected key still counts"
    await rig.dec("bob", "alice", held[-1])
    if (await rig.enc("alice", "bob", number=QUOTA - 1)).status != 200:
        yield "keys that the slave has passed still count"
    if (await rig.dec("bob", "alice", held[1])).keys != held[1].keys:
        yield "a key that the slave had passed was evicted"


async def quota_in_all(rig: Rig, sabotaged: bool) -> Broken:
    """Past ten quotas in all, a master's pairs get 256 keys each. West has no link, so these cost no link key."""
    each, spare = 512, 256
    slaves = {f"slave-{n}": "normal" for n in range(11)}
    await rig.start(limits={"quota_keys": each}, priorities=slaves, linked=["east"])
    *filled, last = slaves
    await rig.dec(last, "alice", await rig.key("alice", last))
    for slave in filled[sabotaged:]:
        for _ in range(each // 128):
            if (await rig.enc("alice", slave, number=128)).status != 200:
                yield "a pair was refused within its quota"
    for _ in range(spare // 128):
        if (await rig.enc("alice", last, number=128)).status != 200:
            yield "other pairs' keys left a pair with too few"
    if (await rig.enc("alice", last, number=128)).note != "quota":
        yield "more slaves got round the master's limit"


async def flood(rig: Rig, sabotaged: bool) -> Broken:
    """An application with too many connections loses its oldest, and nobody else does."""
    await rig.start()
    for master in "alice", "carol":
        await rig.key(master, "bob")
    count = (
        CONNECTIONS_PER_APPLICATION - 1 if sabotaged else CONNECTIONS_PER_APPLICATION
    )
    extra = [await rig.app("carol").connect() for _ in range(count)]
    await asyncio.sleep(0.5)
    if (await rig.enc("alice", "bob")).status != 200:
        yield "a flood hurt another application"
    if (await rig.enc("carol", "bob")).status != BROKEN:
        yield "the oldest connection was not closed"
    for connection in extra:
        connection.close()


async def priorities(rig: Rig, sabotaged: bool) -> Broken:
    """The links carry 60 keys a second or so. Each class asks for 40."""
    classes = ["critical", "normal", "bulk"]
    given = classes[::-1] if sabotaged else classes
    await rig.start(kbps=8, priorities=dict(zip(classes, given, strict=True)))
    zero, settle_s, length_s = time.time(), 15, 25

    async def ask(master: str, turn: int) -> Reply:
        await asyncio.sleep(zero + turn / 4 - time.time())
        return await rig.enc(master, "bob", number=10)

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


async def overload(rig: Rig, sabotaged: bool) -> Broken:
    """900 of the largest calls at once, for a slave at the same node. It has no link, so they need no key."""
    classes, each = ["critical", "normal", "bulk"], 300
    given = classes[::-1] if sabotaged else classes
    await rig.start(
        limits={"quota_keys": 128 * each},
        priorities=dict(zip(classes, given, strict=True)),
        linked=["east"],
    )
    waiting = [await rig.key("alice", "carol") for _ in range(20)]
    for app in classes * each + ["carol"] * len(waiting):
        await rig.app(app).warm()
    issues = [rig.enc(app, "carol", number=128, size=8192) for app in classes * each]
    collections = [rig.dec("carol", "alice", reply) for reply in waiting]
    replies = await asyncio.gather(*issues, *collections)
    issued, collected = replies[: len(issues)], replies[len(issues) :]
    if other := {reply[:2] for reply in issued} - {(200, ""), (503, "overloaded")}:
        yield f"a call past capacity got {other}"
    critical, normal, bulk = (
        sum(reply.status == 503 for reply in issued[n::3]) for n in range(3)
    )
    if not critical <= normal <= bulk > critical:
        yield f"refusals were not by class: {critical}, {normal} and {bulk}"
    if [reply.keys for reply in collected] != [reply.keys for reply in waiting]:
        yield "a slave was refused its key"
    await asyncio.sleep(LAG_S)
    if (await rig.enc("bulk", "carol")).status != 200:
        yield "refusals outlasted the load"


async def rate_cap(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start()
    await rig.key("alice", "bob")
    await rig.command("admin", "cap", "alice", str(2560 * (1000 if sabotaged else 1)))
    start = time.time()
    replies = [await rig.enc("alice", "carol") for _ in range(100)]
    served = sum(reply.status == 200 for reply in replies)
    if not 10 <= served <= 11 + 10 * (time.time() - start):
        yield f"a cap of ten keys a second let {served} through"
    if other := {reply.note for reply in replies} - {"", "rate_limit"}:
        yield f"a capped master was refused as {other}"
    if (await rig.enc("carol", "alice")).status != 200:
        yield "one master's cap stopped another"


async def bulk_reserves(rig: Rig, sabotaged: bool) -> Broken:
    """Of some 600 s of stored link key, bulk may take 94 s."""
    await rig.start(kbps=4, priorities={"bulk": "normal" if sabotaged else "bulk"})
    await rig.bank(600)
    bulk, normal = await rig.drain("bulk", "bob"), await rig.drain("alice", "bob")
    if not normal > 4 * bulk:
        yield f"bulk took {bulk} bits of the reserves, and left {normal}"


async def spent_link_key(rig: Rig, sabotaged: bool) -> Broken:
    """Dry links carry nothing, even if the disks go back to when they were full."""
    await rig.start(kbps=4)
    await rig.bank(200)
    machines = list(rig.cluster.nodes)
    await asyncio.gather(*map(rig.cluster.copy_disk, machines))
    first = await rig.drain("alice", "bob")
    for disk in "kept", "old":
        await rig.restart(machines, disk)
        await asyncio.sleep(LAG_S)
        if sabotaged or disk == "kept":
            await rig.command("admin", "thaw")
        again = await rig.drain("alice", "bob")
        if not again < first / 10:
            yield f"link key that carried {first} bits carried {again} more ({disk} disks)"


async def revocation(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start()
    await rig.dec("bob", "alice", await rig.key("alice", "bob"))
    waiting = await rig.key("alice", "bob")
    await rig.cluster.copy_disk("east")
    if not sabotaged:
        await rig.command("admin", "revoke", "bob")
    for when in "on its open connection", "on a new one", "after an old disk":
        if when == "after an old disk":
            await rig.restart(["east"], "old")
        if (await rig.dec("bob", "alice", waiting)).status not in SHUT_OUT:
            yield f"a revoked application was answered {when}"
    if (await rig.enc("alice", "bob")).status != 400:
        yield "a key was issued for a revoked application"
    if not sabotaged:
        await rig.command("admin", "enrol", "bob", "--node", "east")
    # The application was made, with its old certificate, before it was enrolled again.
    fresh = await rig.key("alice", "bob")
    if (await rig.dec("bob", "alice", fresh)).status not in SHUT_OUT:
        yield "enrolling a name again revived its old certificate"
    rig.app.cache_clear()
    if (await rig.dec("bob", "alice", fresh)).keys != fresh.keys:
        yield "the new certificate did not get its key"


async def leaked_certificate(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start()
    leaked = rig.cluster.folder / "leaked.pem"
    shutil.copy(rig.cluster.dir / "apps/alice.pem", leaked)
    await rig.key("alice", "bob")
    await rig.command("admin", "renew")
    if (await rig.enc("alice", "bob")).status != 200:
        yield "renewal closed a connection, or stopped service"
    if not sabotaged:
        await rig.command("admin", "revoke-cert", str(leaked))
    for when in "on its open connection", "on a new one":
        if (await rig.enc("alice", "bob")).status not in SHUT_OUT:
            yield f"a revoked certificate was answered {when}"
    rig.app.cache_clear()
    if (await rig.enc("alice", "bob")).status != 200:
        yield "the renewed certificate was refused"


async def master_down(rig: Rig, sabotaged: bool) -> Broken:
    """The slave's node has its own copy of a key as soon as the master does."""
    await rig.start()
    reply = await rig.key("alice", "bob")
    rig.cluster.signal(["west"], signal.SIGKILL)
    if sabotaged:
        await rig.restart(["east"], "empty")
    if (await rig.dec("bob", "alice", reply)).keys != reply.keys:
        yield "a key could not be collected while the master's node was down"


async def restriction(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start()
    if not sabotaged:
        await rig.command("admin", "restrict", "bob", "alice")
    await rig.key("alice", "bob")
    for master, slave in ("carol", "bob"), ("bob", "carol"):
        if (await rig.enc(master, slave)).status != 401:
            yield f"{master} paired with {slave}"


async def single_path(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start()
    flags = [] if sabotaged else ["--refuse-single-path"]
    await rig.command("admin", "enrol", "erin", "--node", "east", *flags)
    rig.homes["erin"] = "east"
    await rig.command("admin", "retire-link", "west", "north")
    if "single_path" not in (await rig.key("alice", "bob")).note:
        yield "a key that took one path was not marked"
    if (await rig.enc("alice", "erin")).status != 503:
        yield "a key that took one path went to an application that refuses them"
    shielded = [{"keybraid_shielded": True}]
    if (await rig.enc("alice", "bob", extension_mandatory=shielded)).status != 503:
        yield "a shielded key was served over one path"


async def trail(rig: Rig, sabotaged: bool) -> Broken:
    """The trail lists just what the applications got, even after both nodes crash."""
    await rig.start()
    expected = []
    for turn in range(20):
        master, slave = [("alice", "bob"), ("dave", "carol")][turn % 2]
        reply = await rig.key(master, slave)
        expected.append(("issued", reply.keys[0][0], master, slave))
        if turn % 5 and (await rig.dec(slave, master, reply)).status == 200:
            expected.append(("delivered", reply.keys[0][0], master, slave))
    await rig.restart(["west"], "kept")
    await rig.restart(["east"], "empty" if sabotaged else "kept")
    if sorted(await rig.trail()) != sorted(expected):
        yield "the trail differs from what the applications got"


async def trail_takeover(rig: Rig, sabotaged: bool) -> Broken:
    """Losing one machine of two, disk and all, loses no entry."""
    await rig.start(standbys=not sabotaged)
    await asyncio.sleep(LAG_S)  # For the standbys to be in step.
    ends = {"nodes": ["west", "east"], "machine": "both" if sabotaged else "active"}
    active = await asyncio.to_thread(rig.cluster.struck, ends)
    events = await rig.rekeys(100)
    await rig.restart(active, "empty")
    if lacking := events - {entry[:2] for entry in await rig.trail()}:
        yield f"the trail lacks {len(lacking)} of {len(events)} entries"


async def trail_blackout(rig: Rig, sabotaged: bool) -> Broken:
    """A crash of every node loses no entry."""
    await rig.start()
    events = await rig.rekeys(100)
    await rig.restart(list(rig.cluster.nodes), "empty" if sabotaged else "kept")
    await asyncio.sleep(LAG_S)
    if lacking := events - {entry[:2] for entry in await rig.trail()}:
        yield f"the trail lacks {len(lacking)} of {len(events)} entries"


async def export(rig: Rig, sabotaged: bool) -> Broken:
    await rig.start()
    reply = await rig.key("alice", "bob")
    await asyncio.sleep(1)
    text = await rig.command("audit", "export", "--node", "west")
    if not await rig.verifies(text):
        yield "a true export did not verify"
    forged = text if sabotaged else text.replace('"alice"', '"carol"')
    if await rig.verifies(forged):
        yield "an altered export verified"
    if reply.keys[0][0] not in text or reply.keys[0][1] in text:
        yield "an export lacks a key's ID, or has the key"


PROBES: list[Callable[[Rig, bool], Broken]] = [
    expiry,
    finishing,
    unread_replies,
    unfinished_limit,
    quota,
    quota_in_all,
    flood,
    priorities,
    overload,
    rate_cap,
    bulk_reserves,
    spent_link_key,
    revocation,
    leaked_certificate,
    master_down,
    restriction,
    single_path,
    trail,
    trail_takeover,
    trail_blackout,
    export,
]
