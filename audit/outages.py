"""Works out from the machines' beacons which faults struck, and when."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from audit.beacon import DEAF_AFTER_S, PERIOD_S, Beat
from audit.excuses import overlaps, parts
from audit.record import Fault, Stall
from audit.recorder import STALL_S

# A longer silence is a pause. The report lists each, to be compared with those meant.
PAUSE_S = 1.0
# Peers go on hearing, or not hearing, a machine for a moment after it stops or starts.
SETTLE_S = 0.5
# One partition reaches all machines within this.
SPREAD_S = 0.25
FIRST_RETRANSMISSION_S = 0.5  # The most that it takes to happen, and to be seen.
Moment = tuple[float, str, str]


class Spell(NamedTuple):
    start: float
    end: float
    host: str
    peer: str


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
            fault = Fault(kind, nodes, before.at, after.started, after.disk)
            yield host, fault._replace(copied=after.copied)
        elif (
            after.at - before.at - (after.number - before.number) * PERIOD_S >= PAUSE_S
        ):
            kind = "node-pause" if nodes else "devices-down"
            yield host, Fault(kind, nodes, before.at, after.at)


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


def spells(moments: list[Moment]) -> list[Spell]:
    """Joins the moments of each ordered pair of machines."""
    found: list[Spell] = []
    for at, host, peer in sorted(moments, key=lambda m: (m[1:], m[0])):
        if found and found[-1][2:] == (host, peer) and at < found[-1].end + SETTLE_S:
            found[-1] = found[-1]._replace(end=at)
        else:
            found.append(Spell(at, at, host, peer))
    return sorted(found)


def together(spells: list[Spell]) -> list[list[Spell]]:
    """Groups those that began and ended at about the same time, and so had one cause."""
    groups: list[list[Spell]] = []
    for spell in spells:
        for group in groups:
            first = group[0]
            if max(spell.start - first.start, abs(spell.end - first.end)) < SPREAD_S:
                group.append(spell)
                break
        else:
            groups.append([spell])
    return groups


def partitions(beats: list[Beat]) -> Iterator[Fault]:
    """Who could not hear whom. A `blip` is too short to excuse anything."""
    nodes = {beat.host: beat.nodes for beat in beats}
    for group in together(spells(troubles(beats, lambda beat: beat.deaf_to))):
        start = group[0].start - DEAF_AFTER_S - PERIOD_S
        end = max(spell.end for spell in group)
        kind = "blip" if end - start < PAUSE_S else "partition"
        deaf_to: dict[str, set[str]] = defaultdict(set)
        for spell in group:
            deaf_to[spell.host].update(nodes[spell.peer])
        sides: dict[frozenset[str], list[str]] = defaultdict(list)
        for host, unheard in deaf_to.items():
            sides[frozenset(unheard)] += nodes[host]
        for silent, side in sides.items():
            yield Fault(kind, sorted(side), start, end, unheard=sorted(silent))


def stuck_connections(beats: list[Beat], parted: list[Fault]) -> Iterator[Fault]:
    """A network can hold up some of two machines' connections, and pass their beacons."""
    nodes = {beat.host: beat.nodes for beat in beats}
    unexplained = [
        (at, host, peer)
        for at, host, peer in troubles(beats, lambda beat: beat.stuck_to)
        if not any(
            overlaps(f, at, at) and parts(f, nodes[host][0], nodes[peer][0])
            for f in parted
        )
    ]
    for seen, end, host, peer in spells(unexplained):
        start = seen - FIRST_RETRANSMISSION_S
        yield Fault("blip", nodes[host], start, end, unheard=nodes[peer])


def logged(folder: Path, phrase: str) -> Iterator[tuple[str, float]]:
    """Each machine whose log has the phrase, and when."""
    for log in folder.glob("*.log"):
        for stamp in re.findall(rf"(?m)^(\S+Z) .*{phrase}", log.read_text()):
            yield log.stem, datetime.fromisoformat(stamp).timestamp()


def takeovers(folder: Path) -> Iterator[Fault]:
    """When machines became active, needlessly or not."""
    for machine, at in logged(folder, " is now active"):
        yield Fault("takeover", [machine], at, at)


def ended_by_logs(faults: list[Fault], folder: Path) -> Iterator[Fault]:
    """A beacon can start well after its nodes. A kill is over once they all have."""
    starts = list(logged(folder, " serves https://"))
    for fault in faults:
        back = {
            machine: at
            for machine, at in starts
            if machine in fault.nodes and fault.start < at < fault.end
        }
        early = fault.kind == "node-kill" and len(back) == len(fault.nodes)
        yield fault._replace(end=max(back.values())) if early else fault


def faults(beats: list[Beat]) -> list[Fault]:
    parted = list(partitions(beats))
    stopped = [fault for _, fault in stops(beats)]
    return [*stopped, *parted, *stuck_connections(beats, parted)]
