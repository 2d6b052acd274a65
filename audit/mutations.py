"""Shows that the checks can fail: spoils a real record in one way at a time."""

from base64 import b64decode, b64encode
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from random import randbytes
from tempfile import NamedTemporaryFile

from audit import leaks, safety, service
from audit.plan import Link, Pair
from audit.record import BROKEN, GAVE_UP, HUNG_UP, TIMED_OUT, Call, Fault, Record, Stall


def with_key(call: Call, key: bytes) -> Call:
    return call._replace(keys=[[call.keys[0][0], b64encode(key).decode()]])


def key_of(call: Call) -> bytes:
    return b64decode(call.keys[0][1])


def spoilt(clean: list[list[Call]]) -> Iterator[tuple[str, list[Call]]]:
    """The finding to expect, and the calls that should cause it."""
    enc, dec = clean[0]
    next_enc = clean[1][0]._replace(pair=enc.pair, due=enc.due + 1)
    key, gone = key_of(enc), dec._replace(status=400, keys=[])
    again = dec._replace(op="again", token="", start=dec.end, end=dec.end + 0.001)
    marked = again._replace(note="possible_repeat")
    yield "mismatch", [enc, with_key(dec, key[:-1] + bytes([key[-1] ^ 1]))]
    yield "lost", [enc, gone]
    yield "lost", [enc]
    yield "withheld", [enc, gone, dec._replace(op="sweep")]
    yield "mismatch", [enc, with_key(dec, key[::-1])._replace(op="sweep")]
    yield "stolen", [enc, dec._replace(op="steal"), dec]
    yield "delivered-twice", [enc, dec, again]
    yield "repeat-without-doubt", [enc, dec, marked]
    yield "delivered-twice", [enc, dec._replace(note=marked.note), again]
    evidence = gone._replace(due=enc.due + 1, start=dec.end, end=dec.end)
    yield "repeat-without-doubt", [enc, dec, evidence, marked._replace(opened=0)]
    yield "id-reused", [enc._replace(superseded=True, token=""), enc, dec]
    yield "unexplained-error", [enc._replace(status=401)]
    yield "inexact-retry", [enc, next_enc._replace(due=enc.due), dec]
    yield "inexact-retry", [enc, dec, gone._replace(op="again", token="t", end=0)]
    tardy = gone._replace(op="again", token="t", start=dec.end + 9, end=dec.end + 9)
    yield "inexact-retry", [enc, dec, tardy]
    for unread in BROKEN, GAVE_UP, HUNG_UP:
        yield (
            "lost",
            [enc, gone._replace(status=unread), tardy._replace(op="dec", token="")],
        )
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
    yield "step-failed", [enc, dec]
    yield "key-in-file", [enc._replace(style="abandoned")]
    yield "incomplete-record", [enc, dec]
    yield "miss: late; supply was ample", [enc, dec._replace(end=dec.due + 0.21)]
    refusal = enc._replace(status=503, note="overloaded")
    yield "miss: overloaded; supply was ample", [refusal]
    for note in "overloaded", "shortage":
        yield (
            "stopped",
            [refusal._replace(due=enc.due + n, note=note) for n in range(10)],
        )


def misexcused(enc: Call, dec: Call, base: Record) -> Iterator[tuple[str, Record]]:
    """Defects beside a fault, stall or shortage that comes close to excusing them."""
    now, one = enc.due, Pair(enc.pair, "a", "b")
    base = replace(base, pairs=[one] * (enc.pair + 1))
    kills = replace(base, faults=[Fault("node-kill", ["a", "b"], now - 9, now - 8)])
    reset = enc._replace(status=BROKEN, opened=now - 7)
    yield "dropped-call", replace(kills, calls=[reset])
    restarting = reset._replace(opened=now - 8.2)
    yield "dropped-call", replace(kills, calls=[restarting])
    unseen = dec._replace(status=BROKEN, opened=now - 10, token="", keys=[])
    yield "lost", replace(kills, calls=[enc, unseen, unseen._replace(status=400)])
    late = replace(base, calls=[enc, dec._replace(end=now + 0.3)])
    for stall in Stall("relay", now, now + 0.3), Stall("a", now, now + 0.05):
        yield "miss: late; supply was ample", replace(late, stalls=[stall])
    away = replace(base, faults=[Fault("node-pause", ["b"], now - 4, now + 9)])
    yield "issued-for-absent-node", replace(away, calls=[enc, dec])
    first_try = enc._replace(status=BROKEN, keys=[], start=enc.start - 0.001)
    yield "issued-for-absent-node", replace(away, calls=[first_try, enc, dec])
    deaf = Fault("partition", ["a"], now - 4, now + 9, unheard=["b"])
    yield "issued-for-absent-node", replace(base, calls=[enc, dec], faults=[deaf])
    aside = deaf._replace(unheard=["relay"])
    yield "miss: late; supply was ample", replace(late, faults=[aside])
    tardy = enc._replace(status=503, note="peer_unreachable", end=enc.start + 0.21)
    yield (
        "miss: excused, but a running node was slow to answer",
        replace(away, calls=[tardy]),
    )

    refusal = enc._replace(pair=0, status=503, note="shortage", end=now)
    pairs = [Pair(0, "a", "b"), Pair(1, "b", "c")]
    line = replace(base, pairs=pairs, calls=[refusal])
    for a_b, b_c, text in [
        (0.28, 1, "supply was ample"),
        (0.26, 1, "supply was marginal"),
        (1, 0.1, "only other pairs were short"),
    ]:
        links = [Link("a", "b", a_b), Link("b", "c", b_c)]
        yield f"miss: shortage; {text}", replace(line, links=links)
    line = replace(line, links=[Link("a", "b", 1), Link("b", "c", 1)])
    cut = Fault("link-cut", ["a", "b"], now - 9, now - 5.5)
    yield "miss: shortage; supply was ample", replace(line, faults=[cut])
    slow = replace(line, calls=[refusal._replace(end=now + 0.21)])
    cut = cut._replace(end=now)
    yield "miss: slow shortage; no path survived", replace(slow, faults=[cut])


def miscovered(enc: Call, dec: Call, base: Record) -> Iterator[tuple[str, Record]]:
    """Defects that a standby, a move or a second copy does not excuse."""
    now, gone = enc.due, dec._replace(status=400, keys=[])
    paired, late = replace(base, standbys=["a", "b"]), dec._replace(end=now + 0.3)
    for kind in "node-kill", "node-pause", "partition", "takeover":
        fault = Fault(kind, ["b"], now - 1, now + 1)
        mutant = replace(paired, calls=[enc, late], faults=[fault])
        yield "miss: late; supply was ample", mutant
    stalled = replace(paired, calls=[enc, late], stalls=[Stall("b", now, now + 0.3)])
    yield "miss: late; supply was ample", stalled
    one_each = Fault("node-kill", ["a", "b"], now, now + 1, "empty")
    yield "lost", replace(paired, calls=[enc, gone], faults=[one_each])
    both = replace(base, calls=[enc, gone])
    yield "lost", replace(both, faults=[one_each._replace(start=now - 2, end=now - 1)])
    restored = Fault("node-kill", ["a", "b"], now + 2, now + 3, "old", copied=now + 1)
    yield (
        "lost",
        replace(both, calls=[enc, gone._replace(end=now + 4)], faults=[restored]),
    )
    swept = gone._replace(op="sweep", start=now + 4, end=now + 4)
    later = restored._replace(copied=now - 1)
    yield "lost", replace(both, calls=[enc, gone, swept], faults=[later])
    the_others = Fault("node-kill", ["a.standby", "b.standby"], now, now + 1)
    yield "lost", replace(paired, calls=[enc, gone], faults=[one_each, the_others])
    reset = enc._replace(status=BROKEN, machine="a.standby", superseded=True)
    yield "dropped-call", replace(paired, calls=[reset], faults=[one_each])
    unread = gone._replace(status=BROKEN)
    retry = gone._replace(start=now + 5, end=now + 5)
    pause = Fault("node-pause", ["b"], now, now + 4)
    yield "lost", replace(base, calls=[enc, unread, retry], faults=[pause])
    move = Fault("move", ["c"], now - 2, now - 1, app=base.pairs[enc.pair].master)
    yield "served-after-move", replace(base, calls=[enc, dec], faults=[move])
    refused, astray = move._replace(failed=True), enc._replace(machine="c")
    yield "served-after-move", replace(base, calls=[astray, dec], faults=[refused])
    shut_out = enc._replace(status=401, machine="c")
    yield "unexplained-error", replace(base, calls=[shut_out], faults=[move])
    for machine, app in ("b", move.app), ("c", "another"):
        others = Fault("unaware", [machine], now - 2, now + 1, app=app)
        yield (
            "unexplained-error",
            replace(base, calls=[shut_out], faults=[move, others]),
        )
    under_way = move._replace(end=now + 9)
    sent_on = enc._replace(status=401, start=now - 1, end=now - 1)
    both_refuse = replace(base, calls=[sent_on, shut_out], faults=[under_way])
    yield "unexplained-error", both_refuse
    closed = enc._replace(status=BROKEN, opened=now - 3)
    yield "dropped-call", replace(base, calls=[closed], faults=[under_way])
    dropped = shut_out._replace(status=BROKEN, opened=now - 0.5)
    yield "dropped-call", replace(base, calls=[dropped], faults=[move])
    copies = Fault("second-copy", ["a", "b"], now - 1, now + 1, "old")
    yield "lost", replace(base, calls=[enc, gone], faults=[copies])
    in_turn = [
        Fault("node-kill", ["a"], now + 1, now + 2, "empty"),
        Fault("node-kill", ["b"], now + 2.1, now + 3, "empty"),
    ]
    yield "lost", replace(both, calls=[enc, gone._replace(end=now + 4)], faults=in_turn)
    read = gone._replace(due=now + 1, start=dec.end, end=dec.end)
    repeat = dec._replace(op="again", token="", note="possible_repeat", opened=0)
    calls = [
        enc,
        dec._replace(token=""),
        read,
        repeat._replace(start=now + 15, end=now + 15),
    ]
    for fault in [
        Fault("node-kill", ["a"], now, now + 1),
        Fault("node-pause", ["b"], now, now + 1),
        Fault("partition", ["b"], now, now + 1),
        Fault("node-kill", ["b"], now - 2, now - 1),
        Fault("node-kill", ["b"], now + 6, now + 7),
        Fault("node-kill", ["b"], now + 9, now + 10, "old", copied=now + 6),
        move._replace(start=now + 1, end=now + 2),
    ]:
        yield "repeat-without-doubt", replace(base, calls=calls, faults=[fault])
    under_token = [enc, dec._replace(token="t"), *calls[2:]]
    restart = Fault("node-kill", ["b"], now + 6, now + 7)
    yield "repeat-without-doubt", replace(base, calls=under_token, faults=[restart])


def check(record: Record) -> list[tuple[str, bool]]:
    """Each planted defect, and whether it was caught."""
    clean = [
        calls
        for calls in safety.rekeys(replace(record, calls=record.calls[:20_000]))
        if [(c.style, c.status) for c in calls] == [("plain", 200)] * 2
    ]
    clean = [
        [
            enc._replace(resent=False, machine="a"),
            dec._replace(resent=False, machine="b"),
        ]
        for enc, dec in clean
        if dec.end < dec.due + service.DEADLINE_S
    ]
    if len(clean) < 2:
        return [("anything, as too few rekeys were in time to spoil", False)]
    enc, dec = clean[0]
    # One fat link keeps the sums about supply short.
    pairs = [Pair(n, "a", "b") for n in range(len(record.pairs) + 1)]
    base = Record(pairs, [Link("a", "b", 1e6)], 1, 1, [], [], [])
    mutants = [*misexcused(enc, dec, base), *miscovered(enc, dec, base)]
    for kind, calls in spoilt(clean):
        fault = Fault("link-diverge", [], 0, 0, alarm=kind != "no-alarm")
        fault = fault._replace(failed=kind == "step-failed")
        mutants.append((kind, replace(base, calls=calls, faults=[fault])))
    results = []
    with NamedTemporaryFile(buffering=0) as file:
        file.write(key_of(enc))
        files = {
            node: [Path(file.name)]
            for node in ("a", "b", "c", "a.standby", "b.standby")
        }
        for kind, mutant in mutants:
            timing = service.check(mutant)
            found = [
                *safety.check(mutant),
                *timing.findings,
                *leaks.check(mutant, files),
            ]
            kinds = {finding.kind for finding in found} | set(timing.outcomes)
            results.append((kind, kind in kinds))
    return results
