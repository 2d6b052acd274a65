"""What the faults excuse."""

from functools import cache

from audit.plan import Pair
from audit.record import Call, Fault

AFTER_FAULT_S = 2.0
AFTER_LOST_DISK_S = 10.0
# Signs of life date a fault a little early, and its end a little late.
DYING_S = 0.5
NOTICED_WITHIN_S = 3.0


def until(fault: Fault) -> float:
    return fault.end + (AFTER_FAULT_S if fault.disk == "kept" else AFTER_LOST_DISK_S)


def overlaps(fault: Fault, start: float, end: float) -> bool:
    return fault.start <= end and start <= until(fault)


def deafens(fault: Fault, listener: str, speaker: str) -> bool:
    if fault.kind != "partition":
        return False
    if fault.unheard:
        return listener in fault.nodes and speaker in fault.unheard
    return (listener in fault.nodes) != (speaker in fault.nodes)


def parts(fault: Fault, a: str, b: str) -> bool:
    """Whether it stops either node, or the traffic between them."""
    inside = (a in fault.nodes) + (b in fault.nodes)
    return (
        (fault.kind.startswith("node-") and inside > 0)
        or deafens(fault, a, b)
        or deafens(fault, b, a)
        # Damage beneath TLS breaks the connection between the two ends.
        or (fault.kind == "link-corrupt" and inside == 2)
    )


class Excuses:
    def __init__(self, faults: list[Fault]) -> None:
        self.faults = faults
        self.parting = cache(lambda a, b: [f for f in faults if parts(f, a, b)])

    def node_down(self, node: str, start: float, end: float) -> bool:
        return any(
            f.kind.startswith("node-") and overlaps(f, start, end)
            for f in self.parting(node, node)
        )

    def outlived_node(self, call: Call, node: str) -> bool:
        """Whether the call went on a connection to a process that was dead by then."""
        return call.found_dead and any(
            f.kind == "node-kill"
            and call.opened < min(f.start + DYING_S, f.end) < call.start
            for f in self.parting(node, node)
        )

    def pair(self, pair: Pair, start: float, end: float) -> bool:
        """Whether one of its nodes was dead, paused or cut off from the other."""
        faults = self.parting(pair.source, pair.target)
        return any(overlaps(fault, start, end) for fault in faults)

    def long_silent(self, pair: Pair, start: float, end: float) -> bool:
        """Whether, throughout, the master's node had not heard the slave's for 3 s."""
        return any(
            deafens(f, pair.source, pair.target)
            or (f.kind.startswith("node-") and pair.target in f.nodes)
            for f in self.parting(pair.source, pair.target)
            if f.start + NOTICED_WITHIN_S + DYING_S < start and end < f.end - DYING_S
        )

    def both_disks_lost(self, pair: Pair, start: float, end: float) -> bool:
        losses = [
            f for f in self.faults if f.disk != "kept" and overlaps(f, start, end)
        ]
        return any(
            pair.source in a.nodes
            and pair.target in b.nodes
            and overlaps(a, b.start, until(b))
            for a in losses
            for b in losses
        )
