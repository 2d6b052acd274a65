"""The promises about time, and what the machine's own stalls explain."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from audit.excuses import Excuses
from audit.record import Call, Record
from audit.safety import Finding, rekeys

DEADLINE_S = 0.2
# A stream that gets no key for this long has stopped, whatever the machine was doing.
STOPPED_REKEYS = 10
# These styles delay the slave on purpose, so only the master's call is timed.
UNTIMED_SLAVES = {"late", "stolen", "hung-up", "abandoned"}


@dataclass
class Service:
    outcomes: Counter[str] = field(default_factory=Counter)
    waits: list[float] = field(default_factory=list)
    refusal_waits: list[float] = field(default_factory=list)
    misses: dict[int, Counter[str]] = field(
        default_factory=lambda: defaultdict(Counter)
    )
    findings: list[Finding] = field(default_factory=list)


def deciding_call(calls: list[Call]) -> Call:
    """The call that served the rekey, or else the first that failed."""
    if calls[0].status != 200 or calls[0].style in UNTIMED_SLAVES:
        return calls[0]
    tries = [c for c in calls if c.op == "dec"]
    if calls[0].style == "raced":
        tries.sort(key=lambda c: c.status != 200)
    return tries[0] if tries else calls[0]


def tenths(start: float, end: float) -> range:
    return range(int(start * 10), int(end * 10) + 1)


def check(record: Record) -> Service:
    excuses, service = Excuses(record.faults), Service()
    stalled = {tenth for start, end in record.stalls for tenth in tenths(start, end)}
    zero = min((call.due for call in record.calls), default=0)
    unserved: dict[int, list[Call]] = defaultdict(list)
    for calls in rekeys(record):
        call = deciding_call(calls)
        wait, served = call.end - call.due, call.status == 200
        excused = excuses.pair(record.pairs[call.pair], call.due, call.end)
        if served and not excused:
            service.waits.append(wait)
        if call.status == 503:
            service.refusal_waits.append(call.end - call.start)
        if served or excused:
            unserved[call.pair].clear()
        elif call.note != "shortage":
            unserved[call.pair].append(call)
            if len(unserved[call.pair]) == STOPPED_REKEYS:
                service.findings.append(Finding("stopped", unserved[call.pair][:]))
        if served and wait <= DEADLINE_S:
            outcome = "served in time"
        elif excused:
            outcome = "excused"
        else:
            cause = "late" if served else call.note or f"status {call.status}"
            cause += " (shielded)" if call.style == "shielded" and not served else ""
            during_stall = not stalled.isdisjoint(tenths(call.due, call.end))
            if during_stall and not cause.startswith("shortage"):
                outcome = f"{cause}, while the machine stalled"
            else:
                outcome = f"miss: {cause}"
                service.misses[int(call.due - zero)][cause] += 1
        service.outcomes[outcome] += 1
    return service
