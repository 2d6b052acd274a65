"""What the faults excuse."""

from functools import cache
from math import inf

from audit.plan import Pair
from audit.record import Call, Fault

AFTER_FAULT_S = 2.0
AFTER_LOST_DISK_S = 10.0
# Signs of life date a fault a little early, and its end a little late.
DYING_S = 0.5
# Across a one-way partition, a node hears its peer until their connection is dropped, 1 s on.
NOTICED_WITHIN_S = {
    "node-kill": 3,
    "node-pause": 3,
    "partition": 4,
    "link-corrupt": inf,
}


def until(fault: Fault) -> float:
    return fault.end + (AFTER_FAULT_S if fault.disk == "kept" else AFTER_LOST_DISK_S)


def overlaps(fault: Fault, start: float, end: float) -> bool:
    return fault.start <= end and start <= until(fault)


def parts(fault: Fault, a: str, b: str) -> bool:
    """Whether it stops either node, or the traffic between them."""
    inside = (a in fault.nodes) + (b in fault.nodes)
    return (
        (fault.kind.startswith("node-") and inside > 0)
        or (fault.kind == "partition" and inside == 1)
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
            and call.opened < f.end
            and min(f.start + DYING_S, f.end) < call.start
            for f in self.parting(node, node)
        )

    def pair(self, pair: Pair, start: float, end: float) -> bool:
        """Whether one of its nodes was dead, paused or cut off from the other."""
        faults = self.parting(pair.source, pair.target)
        return any(overlaps(fault, start, end) for fault in faults)

    def long_parted(self, pair: Pair, call: Call) -> bool:
        """Whether the master's node should have known that the slave's was gone."""
        return any(
            pair.source not in f.nodes or f.kind == "partition"
            for f in self.parting(pair.source, pair.target)
            if f.start + NOTICED_WITHIN_S[f.kind] + DYING_S < call.start
            and call.end < f.end - DYING_S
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
