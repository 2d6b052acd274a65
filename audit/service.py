"""The promises about time, and what the machine's own stalls explain."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from audit.excuses import Excuse, Excuses
from audit.plan import node_of
from audit.record import Call, Record, Stall
from audit.safety import Finding, rekeys
from audit.supply import Supply

DEADLINE_S = 0.2
# A stream that gets no key for this long has stopped, whatever the machine was doing.
STOPPED_REKEYS = 10
# These styles delay the slave on purpose, so only the master's call is timed.
UNTIMED_SLAVES = {"late", "stolen", "hung-up", "hung-up-long", "abandoned"}


@dataclass
class Service:
    outcomes: Counter[str] = field(default_factory=Counter)
    waits: list[float] = field(default_factory=list)
    # By Unix second.
    worst: dict[int, float] = field(default_factory=lambda: defaultdict(float))
    refusal_waits: dict[str, list[float]] = field(
        default_factory=lambda: defaultdict(list)
    )
    misses: list[Finding] = field(default_factory=list)
    findings: list[Finding] = field(default_factory=list)


def deciding_call(calls: list[Call]) -> Call:
    """The call that served the rekey, or else the first that failed."""
    calls = [c for c in calls if not c.superseded] or calls
    if calls[0].status != 200 or calls[0].style in UNTIMED_SLAVES:
        return calls[0]
    tries = [c for c in calls if c.op == "dec"]
    if calls[0].style == "raced":
        tries.sort(key=lambda c: c.status != 200)
    return tries[0] if tries else calls[0]


def stalled_s(stalls: list[Stall], start: float, end: float) -> float:
    """How much of the time from `start` to `end` lies in at least one stall."""
    total = 0.0
    for stall in sorted(stalls, key=lambda s: s.start):
        if (upto := min(stall.end, end)) > max(stall.start, start):
            total += upto - max(stall.start, start)
            start = upto
    return total


class Judge:
    """Says why a rekey was not served in time."""

    def __init__(self, record: Record) -> None:
        self.record, self.supply = record, Supply(record)
        self.blips = [fault for fault in record.faults if fault.kind == "blip"]
        self.excuses = Excuses(record)
        self.stalls: dict[tuple[str, int], list[Stall]] = defaultdict(list)
        for stall in record.stalls:
            for second in range(int(stall.start), int(stall.end) + 1):
                self.stalls[stall.who, second].append(stall)

    def prompt_but_for_stalls(self, call: Call) -> bool:
        pair = self.record.pair_at(call.pair, call.due)
        player = str(pair.number % self.record.processes)
        # A standby is there to cover a machine that stalls.
        lone = {pair.source, pair.target} - {*self.record.standbys}
        stalls = [
            stall
            for who in (player, *lone, "disk")
            for second in range(int(call.due), int(call.end) + 1)
            for stall in self.stalls.get((who, second), [])
        ]
        return call.end - call.due - stalled_s(stalls, call.due, call.end) <= DEADLINE_S

    def excuse(self, call: Call, excuse: Excuse) -> str:
        """A running node must still answer an excused pair promptly."""
        slow = call.status > 0 and call.end - call.start > DEADLINE_S
        if (
            slow
            and not self.excuses.machine_down(call)
            and not self.prompt_but_for_stalls(call._replace(due=call.start))
        ):
            return "miss: excused, but a running node was slow to answer"
        return excuse

    def outcome(self, call: Call) -> str:
        prompt = call.end - call.due <= DEADLINE_S or self.prompt_but_for_stalls(call)
        if prompt and (call.status == 200 or call.op == "skip"):
            return Excuse.STALL
        cause = "late" if call.status == 200 else call.note or f"status {call.status}"
        shielded = call.style == "shielded" and call.op == "enc"
        lack = self.supply.lack(self.record.pairs[call.pair], call.due, shielded)
        if cause == "shortage" and lack.real:
            if prompt:
                return Excuse.SHED
            cause = "slow shortage"
        return f"miss: {cause}; {lack.text}"

    def circumstance(self, calls: list[Call], deciding: Call) -> str:
        """What else befell a miss. It is a miss all the same."""
        pair = self.record.pair_at(deciding.pair, deciding.due)
        ends, span = {pair.source, pair.target}, (deciding.due, deciding.end)
        if self.excuses.moves(pair, *span):
            return "; during its move"
        if any(self.excuses.copied(node, *span) for node in ends):
            return "; its node had a second copy"
        if any(c.resent for c in calls if c.start <= deciding.start):
            return "; the client retransmitted"
        for blip in self.blips:
            during = (
                blip.start <= deciding.end and deciding.due <= blip.end + DEADLINE_S
            )
            if during and ends & {*map(node_of, [*blip.nodes, *blip.unheard])}:
                return "; in a blip"
        return ""


def check(record: Record) -> Service:
    judge, service = Judge(record), Service()
    unserved: dict[int, list[Call]] = defaultdict(list)
    for calls in rekeys(record):
        call = deciding_call(calls)
        wait, served = call.end - call.due, call.status == 200
        pair = record.pair_at(call.pair, call.due)
        excused = judge.excuses.pair(pair, call.due, call.end)
        if served and not excused:
            service.waits.append(wait)
            service.worst[int(call.due)] = max(service.worst[int(call.due)], wait)
        if call.status == 503 and not judge.excuses.machine_down(call):
            service.refusal_waits[call.note].append(call.end - call.start)
        if served and wait <= DEADLINE_S:
            outcome = "served in time"
        else:
            outcome = judge.excuse(call, excused) if excused else judge.outcome(call)
        if outcome.startswith("miss"):
            outcome += judge.circumstance(calls, call)
            service.misses.append(Finding(outcome, calls))
        service.outcomes[outcome] += 1
        if served or excused:
            unserved[call.pair].clear()
        elif not outcome.startswith((Excuse.SHED, "miss: slow shortage")):
            unserved[call.pair].append(call)
            if len(unserved[call.pair]) == STOPPED_REKEYS:
                service.findings.append(Finding("stopped", unserved[call.pair][:]))
    return service
