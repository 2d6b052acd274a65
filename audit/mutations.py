"""Shows that the checks can fail: spoils a real record in one way at a time."""

from base64 import b64decode, b64encode
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from random import randbytes
from tempfile import NamedTemporaryFile

from audit import leaks, safety, service
from audit.record import BROKEN, TIMED_OUT, Call, Fault, Record


def with_key(call: Call, key: bytes) -> Call:
    return call._replace(keys=[[call.keys[0][0], b64encode(key).decode()]])


def key_of(call: Call) -> bytes:
    return b64decode(call.keys[0][1])


def spoilt(clean: list[list[Call]]) -> Iterator[tuple[str, list[Call]]]:
    """The finding to expect, and the calls that should cause it."""
    enc, dec = clean[0]
    next_enc = clean[1][0]._replace(pair=enc.pair, due=enc.due + 1)
    key, gone = key_of(enc), dec._replace(status=400, keys=[])
    again = dec._replace(op="again", token="")
    yield "mismatch", [enc, with_key(dec, key[:-1] + bytes([key[-1] ^ 1]))]
    yield "lost", [enc, gone]
    yield "lost", [enc]
    yield "stolen", [enc, dec._replace(op="steal"), dec]
    yield "delivered-twice", [enc, dec, again]
    yield "repeat-without-doubt", [enc, dec, again._replace(note="possible_repeat")]
    yield "inexact-retry", [enc, next_enc._replace(due=enc.due), dec]
    yield "inexact-retry", [enc, dec, gone._replace(op="again", token="t", end=0)]
    yield "id-reused", [enc, enc._replace(pair=enc.pair + 1)]
    low, high = sorted([enc, next_enc], key=lambda call: call.keys)
    yield "id-order", [high._replace(due=enc.due), low._replace(due=enc.due + 1)]
    yield "malformed-id", [enc._replace(keys=[["1", enc.keys[0][1]]])]
    yield "key-reused", [enc, with_key(next_enc, key)]
    yield "key-reused", [enc, with_key(next_enc, key[17:] + key_of(next_enc)[:17])]
    yield (
        "biased",
        [
            with_key(enc, b"\0" + randbytes(31))._replace(due=enc.due + n)
            for n in range(2000)
        ],
    )
    yield "wrong-size", [with_key(enc, key[:16])]
    yield "downgraded", [enc._replace(style="shielded")]
    yield "unexplained-error", [enc._replace(status=500)]
    yield "unexplained-error", [enc._replace(status=503, note="")]
    yield "hang", [enc._replace(status=TIMED_OUT)]
    yield "dropped-call", [enc._replace(status=BROKEN)]
    yield "no-keys", []
    yield "no-alarm", [enc, dec]
    yield "key-in-file", [enc._replace(style="abandoned")]
    yield "miss: late", [enc, dec._replace(end=dec.due + 0.21)]
    refusal = enc._replace(status=503, note="overloaded")
    yield "miss: overloaded", [refusal]
    yield "stopped", [refusal._replace(due=enc.due + n) for n in range(10)]


def check(record: Record) -> list[tuple[str, bool]]:
    """Each planted defect, and whether it was caught."""
    clean = [
        calls
        for calls in safety.rekeys(replace(record, calls=record.calls[:20_000]))
        if [(c.style, c.status) for c in calls] == [("plain", 200)] * 2
    ]
    results = []
    with NamedTemporaryFile(buffering=0) as file:
        file.write(key_of(clean[0][0]))
        files = {
            node: [Path(file.name)]
            for p in record.pairs
            for node in (p.source, p.target)
        }
        for kind, calls in spoilt(clean):
            fault = Fault("link-diverge", [], 0, 0, alarm=kind != "no-alarm")
            mutant = Record(record.pairs, calls, [fault], [])
            timing = service.check(mutant)
            found = [
                *safety.check(mutant),
                *timing.findings,
                *leaks.check(mutant, files),
            ]
            kinds = {finding.kind for finding in found} | set(timing.outcomes)
            results.append((kind, kind in kinds))
    return results
