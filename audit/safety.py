"""The promises that no slowness of the machine can excuse breaking."""

import re
from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from audit.excuses import Excuses
from audit.plan import COPY, Pair, node_of
from audit.record import BROKEN, GAVE_UP, HUNG_UP, TIMED_OUT, UNSENT, Call, Record
from audit.recorder import BATCH_BITS, BATCH_KEYS

UUID_V8 = re.compile(
    r"[0-9a-f]{8}-[0-9a-f]{4}-8[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"
)
REASONS = {"shortage", "peer_unreachable", "catching_up", "quota", "overloaded"}
FINAL_REFUSALS = {"enc": [], "dec": [400], "again": [400], "steal": [400, 401]}
RETRY_WITHIN_S = 3.0
TIMER_LAG_S = 0.5
CHUNK = 8


class Finding(NamedTuple):
    """A kind that starts with `allowed` is something that the documents permit."""

    kind: str
    calls: list[Call]


def rekeys(record: Record) -> list[list[Call]]:
    """Each rekey's calls, as they ended. A pair's rekeys are in order."""
    grouped = defaultdict(list)
    for call in record.calls:
        grouped[call.pair, call.due].append(call)
    return [grouped[key] for key in sorted(grouped)]


def is_home(call: Call, excuses: Excuses) -> set[bool]:
    """Whether the node asked was the caller's own. During a move it may be either."""
    record = excuses.record
    pair = record.pair_at(call.pair, call.start)
    app, home = (
        (pair.master, pair.source) if call.op == "enc" else (pair.slave, pair.target)
    )
    # A move that is left half made goes on at the machines that it did not reach.
    moving = record.moves(app) and record.moves(app) + excuses.unaware(call.machine)
    if any(m.start <= call.end and call.start <= m.end for m in moving):
        return {True, False}
    return {node_of(call.machine) == home}


def check_reply(call: Call, excuses: Excuses) -> Iterator[str]:
    if call.status == 200:
        sizes = [len(b64decode(key)) * 8 for _, key in call.keys]
        if sizes != ([BATCH_BITS] * BATCH_KEYS if call.style == "batch" else [256]):
            yield "wrong-size"
        if call.op == "steal":
            yield "stolen"
        elif True not in is_home(call, excuses):
            yield "served-after-move"
        if (
            call.op == "enc"
            and call.style == "shielded"
            and "shielded" not in call.note
        ):
            yield "downgraded"
    elif call.status > 0:
        refused = call.status == 503 and call.note in REASONS
        moved = call.status == 401 and False in is_home(call, excuses)
        if not (refused or moved or call.status in FINAL_REFUSALS[call.op]):
            yield "unexplained-error"
    elif call.status not in (HUNG_UP, GAVE_UP) and call.op != "steal":
        if excuses.machine_down(call) or excuses.outlived_machine(call):
            return
        since_dialled = call._replace(start=call.opened)
        if call.found_dead and False in is_home(since_dialled, excuses):
            return  # A node may close a connection whose caller was not its own.
        if call.status == TIMED_OUT:
            yield "hang"
        elif not call.machine.endswith(COPY):  # A copy comes and goes unannounced.
            yield "dropped-call"


def check_loss(issue: Call, calls: list[Call], pair: Pair, excuses: Excuses) -> str:
    """Why an acknowledged key never reached its slave."""
    if excuses.both_disks_lost(pair, issue, calls[-1].end):
        return "allowed: lost with both disks"
    tries = [c for c in calls if c.op == "dec" and c.status != UNSENT]
    tries = [c for c in tries if not excuses.outlived_machine(c)]
    for unheard in (c for c in tries if c.status <= BROKEN and tries[-1].status == 400):
        retries = [c.end for c in tries if c.status > 0 and c.start >= unheard.end]
        answered = min(retries, default=0)
        if excuses.ran_for(pair.target, unheard.start, answered) > RETRY_WITHIN_S:
            return "allowed: reply lost, and no retry in 3 s"
    return "lost"


def lacked_evidence(first: Call, second: Call, slaves_calls: list[Call]) -> bool:
    """Whether the node may not have known by then that the first reply was read."""
    is_prompt = second.start < first.end + RETRY_WITHIN_S + TIMER_LAG_S
    return is_prompt and not any(
        (later.machine, later.opened) == (first.machine, first.opened)
        and first.end <= later.start
        and later.status > 0
        and (later.end <= second.start or later is second)
        for later in slaves_calls
    )


def check_repeat(
    first: Call, second: Call, calls: list[Call], slaves: list[Call], excuses: Excuses
) -> str:
    """Why a slave got a key again. `slaves` are all of that slave's calls."""
    raced = second.start < first.end
    if "possible_repeat" not in second.note + first.note * raced:
        return "delivered-twice"
    # A reply that the slave gave up on is one more of which there is no evidence.
    unread = [c for c in calls if c.op != "enc" and c.status == GAVE_UP]
    pair = excuses.record.pair_at(first.pair, first.start)
    if any(
        lacked_evidence(reply, second, slaves) for reply in (first, *unread)
    ) or excuses.doubt(pair, first.start, second.end):
        return "allowed: repeat marked as possible"
    return "repeat-without-doubt"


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
    got = [c for c in calls if c.op in ("dec", "again") and c.status == 200]
    if any(c.keys != issued[0].keys for c in got):
        yield "mismatch"
    if not got and calls[0].style != "abandoned":
        yield check_loss(issued[0], calls, pair, excuses)
    for first, second in pairwise(sorted(got, key=lambda call: call.end)):
        if not (first.token and first.token == second.token):
            yield check_repeat(first, second, calls, slaves, excuses)
    last = calls[-1]
    if got and last.op == "again" and last.token and last.status == 400:
        prompt = last.end < got[0].start + RETRY_WITHIN_S
        if prompt and not excuses.both_disks_lost(pair, issued[0], last.end):
            yield "inexact-retry"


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
