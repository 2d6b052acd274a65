"""Works out from the machines' beacons which faults struck, and when."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise

from audit.beacon import DEAF_AFTER_S, PERIOD_S, Beat
from audit.excuses import overlaps, parts
from audit.record import Fault, Stall
from audit.recorder import STALL_S

# A longer silence is a pause. The report lists each, to be compared with those meant.
PAUSE_S = 1.0
# Peers go on hearing, or not hearing, a machine for a moment after it stops or starts.
SETTLE_S = 0.5
FIRST_RETRANSMISSION_S = 0.5  # The most that it takes to happen, and to be seen.


def neighbours(beats: list[Beat]) -> Iterator[tuple[Beat, Beat]]:
    for before, after in pairwise(sorted(beats, key=lambda b: (b.host, b.at))):
        if before.host == after.host:
            yield before, after


def stood_still_s(before: Beat, after: Beat) -> float:
    """Beats that were only lost on the way count for nothing."""
    unbroken = (after.started, after.number) == (before.started, before.number + 1)
    return after.at - before.at - PERIOD_S if unbroken else 0.0


def stalls(beats: list[Beat]) -> list[Stall]:
    return [
        Stall(node, before.at + PERIOD_S, after.at)
        for before, after in neighbours(beats)
        if STALL_S < stood_still_s(before, after) < PAUSE_S
        for node in before.nodes
    ]


def stops(beats: list[Beat]) -> Iterator[tuple[str, Fault]]:
    for before, after in neighbours(beats):
        host, nodes = after.host, after.nodes
        if after.started != before.started:
            kind = "node-kill" if nodes else "devices-down"
            yield host, Fault(kind, nodes, before.at, after.started, after.disk)
        elif after.at - before.at >= PAUSE_S + PERIOD_S:
            kind = "node-pause" if nodes else "devices-down"
            yield host, Fault(kind, nodes, before.at, after.at)


Moment = tuple[float, str, str]


def troubles(beats: list[Beat], peers: Callable[[Beat], Sequence[str]]) -> list[Moment]:
    """Each moment at which one running machine had trouble with another."""
    stopped = defaultdict(list)
    for host, fault in stops(beats):
        stopped[host].append((fault.start - SETTLE_S, fault.end + SETTLE_S))
    with_nodes = {beat.host for beat in beats if beat.nodes}
    # A machine that has not yet started is not cut off.
    first = {beat.host: beat.at for beat in sorted(beats, key=lambda b: -b.at)}
    return sorted(
        (beat.at, beat.host, peer)
        for beat in beats
        for peer in peers(beat)
        if beat.at > first[peer] + SETTLE_S
        and {beat.host, peer} <= with_nodes
        and not any(a <= beat.at <= b for a, b in stopped[peer] + stopped[beat.host])
    )


def episodes(moments: list[Moment]) -> list[list[Moment]]:
    runs: list[list[Moment]] = []
    for moment in moments:
        if not runs or moment[0] > runs[-1][-1][0] + SETTLE_S:
            runs.append([])
        runs[-1].append(moment)
    return runs


def stuck_connections(beats: list[Beat], parted: list[Fault]) -> Iterator[Fault]:
    """A network can hold up some of two machines' connections, and pass their beacons."""
    nodes = {beat.host: beat.nodes for beat in beats}
    paths = defaultdict(list)
    for at, host, peer in troubles(beats, lambda beat: beat.stuck_to):
        a, b = nodes[host][0], nodes[peer][0]
        if not any(overlaps(f, at, at) and parts(f, a, b) for f in parted):
            paths[host, peer].append((at, host, peer))
    for (host, peer), moments in paths.items():
        for episode in episodes(moments):
            start, end = episode[0][0] - FIRST_RETRANSMISSION_S, episode[-1][0]
            yield Fault("blip", nodes[host], start, end, unheard=nodes[peer])


def partitions(beats: list[Beat]) -> Iterator[Fault]:
    """Who could not hear whom. A `blip` is too short to excuse anything."""
    nodes = {beat.host: beat.nodes for beat in beats}
    for episode in episodes(troubles(beats, lambda beat: beat.deaf_to)):
        start, end = episode[0][0] - DEAF_AFTER_S - PERIOD_S, episode[-1][0]
        kind = "blip" if end - start < PAUSE_S else "partition"
        deaf_to: dict[str, set[str]] = defaultdict(set)
        for _, host, peer in episode:
            deaf_to[host].update(nodes[peer])
        sides: dict[frozenset[str], list[str]] = defaultdict(list)
        for host, unheard in deaf_to.items():
            sides[frozenset(unheard)] += nodes[host]
        for silent, side in sides.items():
            yield Fault(kind, sorted(side), start, end, unheard=sorted(silent))


def faults(beats: list[Beat]) -> list[Fault]:
    parted = list(partitions(beats))
    stopped = [fault for _, fault in stops(beats)]
    return [*stopped, *parted, *stuck_connections(beats, parted)]
