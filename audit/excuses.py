"""What the faults excuse. A fault strikes machines, and a node has one or two."""

from collections.abc import Iterator
from enum import StrEnum
from functools import cache
from itertools import product

from audit.plan import Pair, node_of
from audit.record import Call, Fault, Record

AFTER_FAULT_S = 2.0
AFTER_LOST_DISK_S = 10.0
# Signs of life date a fault a little early, and its end a little late.
DYING_S = 0.5
NOTICED_WITHIN_S = 3.0
ERASED_WITHIN_S = 5.0


class Excuse(StrEnum):
    """Every reason for which the audit lets something pass. The report counts each."""

    BOTH_DISKS = "a key was lost with both of its nodes' disks"
    UNFINISHED = "a marked repeat of a key that was not finished"
    DOUBT = "a marked repeat of a key whose finishing a fault could undo"
    MOVING = "either node answered as the caller's own during its move"
    UNAWARE = "a machine that a half-made move had missed answered as before"
    MACHINE_DOWN = "a call failed at a machine that was down"
    DEAD_CONNECTION = "a connection had outlived its machine"
    COPY_GONE = "a second copy dropped a call"
    NODE_AWAY = "no key in time while one of the pair's nodes was down or cut off"
    NODE_JUST_BACK = "no key in time just after that"
    SHED = "a prompt refusal in a real shortage"
    STALL = "late only by a stall of the recorder or a lone machine"


def until(fault: Fault) -> float:
    return fault.end + (AFTER_FAULT_S if fault.disk == "kept" else AFTER_LOST_DISK_S)


def overlaps(fault: Fault, start: float, end: float) -> bool:
    return fault.start <= end and start <= until(fault)


def during(fault: Fault, start: float, end: float) -> bool:
    """As `overlaps`, with no time allowed for recovery."""
    return fault.start <= end and start <= fault.end


def stops(fault: Fault, machine: str) -> bool:
    return fault.kind.startswith("node-") and machine in fault.nodes


def deafens(fault: Fault, listener: str, speaker: str) -> bool:
    if fault.kind != "partition":
        return False
    if fault.unheard:
        return listener in fault.nodes and speaker in fault.unheard
    return (listener in fault.nodes) != (speaker in fault.nodes)


def parts(fault: Fault, a: str, b: str) -> bool:
    """Whether it stops either machine, or the traffic between them."""
    return (
        stops(fault, a)
        or stops(fault, b)
        or deafens(fault, a, b)
        or deafens(fault, b, a)
        # Damage beneath TLS breaks the connection between the two ends.
        or (fault.kind == "link-corrupt" and {a, b} == {*fault.nodes})
    )


def coinciding(groups: list[list[Fault]]) -> Iterator[Fault]:
    """Each time during which a fault of every group was in force."""
    found: list[tuple[Fault, ...]] = [()]
    for group in groups:
        found = [
            (*others, fault)
            for others, fault in product(found, group)
            if all(f.start < fault.end and fault.start < f.end for f in others)
        ]
    for faults in found:
        last = max(faults, key=lambda fault: fault.start)
        # A disk that stopped well before the last has missed writes, and is no cover.
        covered = any(
            f.disk == "kept" and f.start > last.start - DYING_S for f in faults
        )
        yield last._replace(
            end=min(fault.end for fault in faults),
            disk="kept" if covered else last.disk,
        )


class Excuses:
    def __init__(self, record: Record) -> None:
        self.record, self.faults = record, record.faults
        self.stops = cache(lambda m: [f for f in self.faults if stops(f, m)])
        self.outages = cache(
            lambda node: list(coinciding([*map(self.stops, record.machines(node))]))
        )
        self.unaware = cache(
            lambda app: [f for f in self.faults if (f.kind, f.app) == ("unaware", app)]
        )
        self.turned_away = [
            c for c in record.calls if c.status == 401 and c.op != "steal"
        ]
        self.parting = cache(self.find_parting)
        self.upsets = cache(self.find_upsets)

    def ways(self, a: str, b: str) -> list[tuple[str, str]]:
        return list(product(self.record.machines(a), self.record.machines(b)))

    def find_parting(self, a: str, b: str) -> list[Fault]:
        """The times when no running machine of one node could talk to the other's."""
        groups = [[f for f in self.faults if parts(f, *way)] for way in self.ways(a, b)]
        cuts = [fault._replace(disk="kept") for fault in coinciding(groups)]
        return [*cuts, *self.outages(a), *self.outages(b)]

    def find_upsets(self, node: str) -> list[Fault]:
        """All that may have made the node start again from a disk."""
        return [
            fault
            for fault in self.faults
            if fault.kind in ("takeover", "second-copy")
            and node in map(node_of, fault.nodes)
        ] + [
            fault
            for machine in self.record.machines(node)
            for fault in self.stops(machine)
            if fault.kind == "node-kill"
        ]

    def machine_down(self, call: Call) -> bool:
        return any(overlaps(f, call.start, call.end) for f in self.stops(call.machine))

    def outlived_machine(self, call: Call) -> bool:
        """Whether the call went on a connection to a process that was dead by then."""
        return call.found_dead and any(
            f.kind == "node-kill"
            and call.opened < min(f.start + DYING_S, f.end) < call.start
            for f in self.stops(call.machine)
        )

    def pair(self, pair: Pair, start: float, end: float) -> Excuse | None:
        """Whether one of its nodes had no machine, or was cut off from the other."""
        faults = self.parting(pair.source, pair.target)
        if not any(overlaps(fault, start, end) for fault in faults):
            return None
        away = any(during(fault, start, end) for fault in faults)
        return Excuse.NODE_AWAY if away else Excuse.NODE_JUST_BACK

    def moving(self, app: str, call: Call) -> Excuse | None:
        """Whether the machine asked may not have known where the caller belongs."""
        if any(during(m, call.start, call.end) for m in self.record.moves(app)):
            return Excuse.MOVING
        missed = any(
            call.machine in f.nodes and during(f, call.start, call.end)
            for f in self.unaware(app)
        )
        return Excuse.UNAWARE if missed else None

    def was_sent_here(self, app: str, call: Call) -> bool:
        """Whether this is its new node, and the old one had already turned it away."""
        return any(
            move.nodes[0] == node_of(call.machine)
            and call.start <= move.end
            and (earlier.pair, earlier.op == "enc") == (call.pair, call.op == "enc")
            and node_of(earlier.machine) != move.nodes[0]
            and move.start <= earlier.start
            and earlier.end <= call.start
            for move in self.record.moves(app)
            for earlier in self.turned_away
        )

    def moves(self, pair: Pair, start: float, end: float) -> list[Fault]:
        moves = self.record.moves(pair.master) + self.record.moves(pair.slave)
        return [fault for fault in moves if overlaps(fault, start, end)]

    def doubt(self, first: Call, finished: float, second: Call) -> bool:
        """Whether a key may have been finished on no disk that the second call met."""
        erased = finished + ERASED_WITHIN_S
        slave = self.record.pairs[first.pair].slave
        nodes = {node_of(first.machine), node_of(second.machine)}
        upsets = self.record.moves(slave) + [f for n in nodes for f in self.upsets(n)]
        return any(
            during(f, first.start, min(erased, second.end)) for f in upsets
        ) or any(
            f.disk != "kept"
            and f.copied < erased
            and during(f, first.start, second.end)
            for node in nodes
            for f in self.outages(node)
        )

    def copied(self, node: str, start: float, end: float) -> bool:
        return any(
            f.kind == "second-copy"
            and f.start <= end
            and start <= f.end + AFTER_FAULT_S
            for f in self.upsets(node)
        )

    def long_silent(self, pair: Pair, start: float, end: float) -> bool:
        """Whether, throughout, the master's node had not heard the slave's for 3 s."""
        if not self.pair(pair, start, end):
            return False
        long = [
            f
            for f in self.faults
            if f.start + NOTICED_WITHIN_S + DYING_S < start and end < f.end - DYING_S
        ]
        return not self.moves(pair, start, end) and all(
            any(stops(f, speaker) or deafens(f, listener, speaker) for f in long)
            for listener, speaker in self.ways(pair.source, pair.target)
        )

    def both_disks_lost(self, pair: Pair, issue: Call, end: float) -> bool:
        """Whether both nodes were down at once, and got disks that lack the key."""
        at_source, at_target = (
            [
                f
                for f in self.outages(node)
                if f.disk != "kept" and f.copied < issue.end
                if during(f, issue.start, end)
            ]
            for node in (pair.source, pair.target)
        )
        return any(during(a, b.start, b.end) for a in at_source for b in at_target)
