"""The promises that no slowness of the machine can excuse breaking."""

import math
import re
from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from audit.excuses import Excuse, Excuses
from audit.plan import COPY, node_of
from audit.record import GAVE_UP, HUNG_UP, TIMED_OUT, Call, Record
from audit.recorder import BATCH_BITS, BATCH_KEYS

UUID_V8 = re.compile(
    r"[0-9a-f]{8}-[0-9a-f]{4}-8[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"
)
REASONS = {"shortage", "peer_unreachable", "catching_up", "quota", "overloaded", "warming_up"}
FINAL_REFUSALS = {
    "enc": [],
    "dec": [400],
    "again": [400],
    "steal": [400, 401],
    "skip": [],
    "sweep": [400],
}
CHUNK = 8


class Finding(NamedTuple):
    """A broken promise, unless its kind is an `Excuse`."""

    kind: str
    calls: list[Call]


def rekeys(record: Record) -> list[list[Call]]:
    """Each rekey's calls, as they ended. A pair's rekeys are in order."""
    grouped = defaultdict(list)
    for call in record.calls:
        grouped[call.pair, call.due].append(call)
    return [grouped[key] for key in sorted(grouped)]


def caller_and_home(call: Call, record: Record) -> tuple[str, bool]:
    """Who called, and whether the node asked was its own."""
    pair = record.pair_at(call.pair, call.start)
    app, home = (
        (pair.master, pair.source) if call.op == "enc" else (pair.slave, pair.target)
    )
    return app, node_of(call.machine) == home


def check_failure(call: Call, excuses: Excuses) -> str:
    """Why a call got no reply."""
    if excuses.machine_down(call):
        return Excuse.MACHINE_DOWN
    if excuses.outlived_machine(call):
        return Excuse.DEAD_CONNECTION
    if call.status == TIMED_OUT:
        return "hang"
    return Excuse.COPY_GONE if call.machine.endswith(COPY) else "dropped-call"


def check_reply(call: Call, excuses: Excuses) -> Iterator[str]:
    app, at_home = caller_and_home(call, excuses.record)
    if call.status == 200:
        sizes = [len(b64decode(key)) * 8 for _, key in call.keys]
        if sizes != ([BATCH_BITS] * BATCH_KEYS if call.style == "batch" else [256]):
            yield "wrong-size"
        if call.op == "steal":
            yield "stolen"
        elif not at_home:
            yield excuses.moving(app, call) or "served-after-move"
        if (
            call.op == "enc"
            and call.style == "shielded"
            and "shielded" not in call.note
        ):
            yield "downgraded"
    elif call.status in FINAL_REFUSALS[call.op]:
        return
    elif call.status == 401:
        if at_home:
            yield excuses.moving(app, call) or "unexplained-error"
        elif call.op != "steal" and excuses.was_sent_here(app, call):
            yield "unexplained-error"
    elif call.status > 0:
        if call.status != 503 or call.note not in REASONS:
            yield "unexplained-error"
    elif call.status not in (HUNG_UP, GAVE_UP) and call.op != "steal":
        yield check_failure(call, excuses)


def finished_by(reply: Call, second: Call, slaves: list[Call]) -> float:
    """When the node had evidence that the reply was read, if before `second`."""
    later = [
        c
        for c in slaves
        if c.status > 0 and reply.end <= c.start
        if c.end <= second.start or c is second
    ]
    read = [c for c in later if (c.machine, c.opened) == (reply.machine, reply.opened)]
    return min((c.end for c in read), default=math.inf)


def check_repeat(
    first: Call, second: Call, slaves: list[Call], excuses: Excuses
) -> str:
    """Why a slave got a key again. `slaves` are all of that slave's calls."""
    raced = second.start < first.end
    if "possible_repeat" not in second.note + first.note * raced:
        return "delivered-twice"
    if (finished := finished_by(first, second, slaves)) == math.inf:
        return Excuse.UNFINISHED
    doubt = excuses.doubt(first, finished, second)
    return Excuse.DOUBT if doubt else "repeat-without-doubt"


def check_rekey(
    calls: list[Call], slaves: list[Call], excuses: Excuses
) -> Iterator[str]:
    issued = [
        c for c in calls if c.op == "enc" and c.status == 200 and not c.superseded
    ]
    if not issued:
        return
    pair = excuses.record.pair_at(issued[0].pair, issued[0].start)
    # A retry may return keys that an earlier try was given.
    if excuses.long_silent(pair, min(c.start for c in calls), issued[0].end):
        yield "issued-for-absent-node"
    if issued[-1].keys != issued[0].keys:
        yield "inexact-retry"
    swept = [c for c in calls if c.op == "sweep" and c.status == 200]
    calls = [c for c in calls if c.op != "sweep"]
    got = [c for c in calls if c.op in ("dec", "again") and c.status == 200]
    if any(c.keys != issued[0].keys for c in got + swept):
        yield "mismatch"
    if swept:
        yield "withheld"
    elif not got and calls[0].style != "abandoned":
        with_disks = excuses.both_disks_lost(pair, issued[0], calls[-1].end)
        yield Excuse.BOTH_DISKS if with_disks else "lost"
    for first, second in pairwise(sorted(got, key=lambda call: call.end)):
        if not (first.token and first.token == second.token):
            yield check_repeat(first, second, slaves, excuses)
    last = calls[-1]
    if got and last.op == "again" and last.token and last.status == 400:
        with_disks = excuses.both_disks_lost(pair, issued[0], last.end)
        yield Excuse.BOTH_DISKS if with_disks else "inexact-retry"


def distinct_issues(calls: list[Call]) -> list[Call]:
    """The reply that the master used, and any spare one that another machine gave."""
    issued = [c for c in calls if c.op == "enc" and c.status == 200]
    spare = [c for c in issued if c.superseded and not c.token]
    return spare + [c for c in issued if not c.superseded][:1]


def check_ids(issues: list[Call]) -> Iterator[Finding]:
    owners: dict[str, Call] = {}
    latest: dict[int, tuple[str, Call]] = {}
    for call in issues:
        for key_id, _ in call.keys:
            if not UUID_V8.fullmatch(key_id):
                yield Finding("malformed-id", [call])
            if owners.setdefault(key_id, call) is not call:
                yield Finding("id-reused", [owners[key_id], call])
            if call.pair in latest and key_id <= latest[call.pair][0]:
                yield Finding("id-order", [latest[call.pair][1], call])
            if not call.superseded:
                latest[call.pair] = key_id, call


def check_bits(issues: list[Call]) -> Iterator[Finding]:
    """Finds any 15 bytes in a row that two keys share, and any bias by position."""
    keys = [(b64decode(key), call) for call in issues for _, key in call.keys]
    chunks: dict[bytes, Call] = {}
    for key, call in keys:
        for at in range(0, len(key), CHUNK):
            if (chunk := key[at : at + CHUNK]) in chunks:
                yield Finding("key-reused", [chunks[chunk], call])
            chunks[chunk] = call
    for key, call in keys:
        for at in range(len(key) - CHUNK):
            if at % CHUNK and key[at : at + CHUNK] in chunks:
                yield Finding("key-reused", [chunks[key[at : at + CHUNK]], call])
    whole = b"".join(key for key, _ in keys if len(key) == 32)
    expected = len(whole) / 32 / 256
    for position in range(32 if expected >= 4 else 0):
        counts = Counter(whole[position::32])
        # Chi-squared with 255 degrees of freedom passes 450 about once in 10^12 tries.
        if sum((counts[b] - expected) ** 2 for b in range(256)) / expected > 450:
            yield Finding("biased", [])


def check(record: Record) -> list[Finding]:
    excuses, findings, issues = Excuses(record), [], []
    played = rekeys(record)
    if len(played) != len(record.pairs) * record.turns:
        findings.append(Finding("incomplete-record", []))
    slaves = defaultdict(list)
    for call in record.calls:
        if call.op != "enc":
            slaves[call.pair].append(call)
    for calls in played:
        kinds = {kind for call in calls for kind in check_reply(call, excuses)}
        kinds.update(check_rekey(calls, slaves[calls[0].pair], excuses))
        findings += [Finding(kind, calls) for kind in kinds]
        issues += distinct_issues(calls)
    findings += [Finding("step-failed", []) for f in record.faults if f.failed]
    findings += [Finding("no-alarm", []) for f in record.faults if f.alarm is False]
    if not issues:
        findings.append(Finding("no-keys", []))
    return [*findings, *check_ids(issues), *check_bits(issues)]
