"""What the faults excuse."""

from audit.plan import Pair
from audit.record import Fault

AFTER_FAULT_S = 2.0
AFTER_LOST_DISK_S = 10.0


def until(fault: Fault) -> float:
    return fault.end + (AFTER_FAULT_S if fault.disk == "kept" else AFTER_LOST_DISK_S)


def overlaps(fault: Fault, start: float, end: float) -> bool:
    return fault.start <= end and start <= until(fault)


class Excuses:
    def __init__(self, faults: list[Fault]) -> None:
        self.faults = faults

    def node_down(self, node: str, start: float, end: float) -> bool:
        return any(
            f.kind.startswith("node-") and node in f.nodes and overlaps(f, start, end)
            for f in self.faults
        )

    def pair(self, pair: Pair, start: float, end: float) -> bool:
        """Whether one of its nodes was dead, paused or cut off from the other."""
        for fault in self.faults:
            if overlaps(fault, start, end):
                inside = (pair.source in fault.nodes) + (pair.target in fault.nodes)
                if (
                    (fault.kind.startswith("node-") and inside)
                    or (fault.kind == "partition" and inside == 1)
                    # Damage beneath TLS breaks the connection between the two ends.
                    or (fault.kind == "link-corrupt" and inside == 2)
                ):
                    return True
        return False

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
