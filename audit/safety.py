"""The promises that no slowness of the machine can excuse breaking."""

import re
from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from audit.excuses import Excuses
from audit.plan import Pair
from audit.record import BROKEN, HUNG_UP, TIMED_OUT, UNSENT, Call, Record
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


def check_reply(call: Call, pair: Pair, excuses: Excuses) -> Iterator[str]:
    if call.status == 200:
        sizes = [len(b64decode(key)) * 8 for _, key in call.keys]
        if sizes != ([BATCH_BITS] * BATCH_KEYS if call.style == "batch" else [256]):
            yield "wrong-size"
        if call.op == "steal":
            yield "stolen"
        if (
            call.op == "enc"
            and call.style == "shielded"
            and "shielded" not in call.note
        ):
            yield "downgraded"
    elif call.status > 0:
        refused = call.status == 503 and call.note in REASONS
        if not refused and call.status not in FINAL_REFUSALS[call.op]:
            yield "unexplained-error"
    elif call.status != HUNG_UP and call.op != "steal":
        node = pair.source if call.op == "enc" else pair.target
        down = excuses.node_down(node, call.start, call.end)
        if not down and not excuses.outlived_node(call, node):
            yield "hang" if call.status == TIMED_OUT else "dropped-call"


def check_loss(calls: list[Call], pair: Pair, excuses: Excuses) -> str:
    """Why an acknowledged key never reached its slave."""
    if excuses.both_disks_lost(pair, calls[0].start, calls[-1].end):
        return "allowed: lost with both disks"
    tries = [c for c in calls if c.op == "dec" and c.status != UNSENT]
    tries = [c for c in tries if not excuses.outlived_node(c, pair.target)]
    unheard = [c for c in tries if c.status <= BROKEN]
    if unheard and tries[-1].status == 400:
        first, last = unheard[0], tries[-1]
        if last.end > first.start + RETRY_WITHIN_S:
            return "allowed: reply lost, and no retry in 3 s"
    return "lost"


def lacked_evidence(first: Call, second: Call) -> bool:
    """Whether the node may not have known by then that the first reply was read."""
    is_prompt = second.start < first.end + RETRY_WITHIN_S + TIMER_LAG_S
    return is_prompt and second.opened != first.opened


def check_rekey(calls: list[Call], pair: Pair, excuses: Excuses) -> Iterator[str]:
    issued = [c for c in calls if c.op == "enc" and c.status == 200]
    if not issued:
        return
    # A retry may return keys that an earlier try was given.
    if excuses.long_silent(pair, calls[0].start, issued[0].end):
        yield "issued-for-absent-node"
    if issued[-1].keys != issued[0].keys:
        yield "inexact-retry"
    got = [c for c in calls if c.op in ("dec", "again") and c.status == 200]
    if any(c.keys != issued[0].keys for c in got):
        yield "mismatch"
    if not got and calls[0].style != "abandoned":
        yield check_loss(calls, pair, excuses)
    if len(got) > 1 and not (got[0].token and got[0].token == got[1].token):
        if not any("possible_repeat" in c.note for c in got):
            yield "delivered-twice"
        elif (
            calls[0].style == "raced"
            or lacked_evidence(got[0], got[1])
            or excuses.pair(pair, calls[0].start, calls[-1].end)
        ):
            yield "allowed: repeat marked as possible"
        else:
            yield "repeat-without-doubt"
    last = calls[-1]
    if got and last.op == "again" and last.token and last.status == 400:
        prompt = last.end < got[0].start + RETRY_WITHIN_S
        if prompt and not excuses.both_disks_lost(pair, calls[0].start, last.end):
            yield "inexact-retry"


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
    excuses, findings, issues = Excuses(record.faults), [], []
    played = rekeys(record)
    if len(played) != len(record.pairs) * record.turns:
        findings.append(Finding("incomplete-record", []))
    for calls in played:
        pair = record.pairs[calls[0].pair]
        kinds = {kind for call in calls for kind in check_reply(call, pair, excuses)}
        kinds.update(check_rekey(calls, pair, excuses))
        findings += [Finding(kind, calls) for kind in kinds]
        issues += [c for c in calls if c.op == "enc" and c.status == 200][:1]
    findings += [Finding("no-alarm", []) for f in record.faults if f.alarm is False]
    if not issues:
        findings.append(Finding("no-keys", []))
    return [*findings, *check_ids(issues), *check_bits(issues)]
