"""Says whether a pair was really short of key, from the links' mean rates and the faults.

Stored key is left out, as in the brief's promise: it can only help.
"""

from collections import Counter
from functools import cache
from typing import NamedTuple

from audit.excuses import Excuses, parts
from audit.flow import Demand, Graph, bound
from audit.plan import Link, Pair
from audit.record import Fault, Record

PAIR_KBPS = 0.256
# The documents ask for this much supply over demand, and this long after a shortage.
MARGIN = 1.05
RECOVERY_S = 5.0
STEP_S = 0.25


class Lack(NamedTuple):
    real: bool  # Whether it justifies a shortage refusal.
    text: str


NO_PATH = Lack(True, "no path survived")
ONE_PATH = Lack(True, "no two paths for a shielded key")
SHORT = Lack(True, "supply was short")
# Neither proven short, nor proven to have the margin.
THIN = Lack(False, "supply was marginal")
ELSEWHERE = Lack(False, "only other pairs were short")
AMPLE = Lack(False, "supply was ample")
WORST_FIRST = [NO_PATH, ONE_PATH, SHORT, THIN, ELSEWHERE, AMPLE]


def parted(excuses: Excuses, faults: list[Fault], a: str, b: str) -> bool:
    return all(any(parts(f, *way) for f in faults) for way in excuses.ways(a, b))


def surviving(excuses: Excuses, faults: list[Fault]) -> list[Link]:
    left = []
    for link in excuses.record.links:
        for fault in faults:
            if fault.kind == "devices-down" or parted(excuses, faults, link.a, link.b):
                link = link._replace(kbps=0)
            elif fault.kind.startswith("link-") and {link.a, link.b} == {*fault.nodes}:
                link = link._replace(kbps=link.kbps * fault.factor)
        left += [link] if link.kbps else []
    return left


def joined(links: list[Link], demand: Demand) -> Demand:
    reach = cache(Graph(links).reach)
    return {(a, b): kbps for (a, b), kbps in demand.items() if b in reach(a)}


def lacks(links: list[Link], demand: Demand) -> dict[tuple[str, str], Lack]:
    """Sets aside the scarcest links and all who need them, until the rest have enough."""
    found, rest = dict.fromkeys(demand, NO_PATH), AMPLE
    demand = joined(links, demand)
    while demand and (supply := bound(links, demand)).low < MARGIN:
        if supply.high >= 1:
            return found | dict.fromkeys(demand, THIN)
        found |= dict.fromkeys(demand, SHORT)
        links = [link for link in links if link not in supply.scarce]
        demand, rest = joined(links, demand), ELSEWHERE
    return found | dict.fromkeys(demand, rest)


def two_paths(links: list[Link], a: str, b: str) -> bool:
    """Whether no one relay, nor the direct link, is on every path."""
    relays = {node for link in links for node in link[:2]} - {a, b}
    losses = [[k for k in links if relay not in k[:2]] for relay in relays]
    losses.append([k for k in links if {k.a, k.b} != {a, b}])
    return all(b in Graph(left).reach(a) for left in losses)


class Supply:
    def __init__(self, record: Record) -> None:
        self.record, self.excuses = record, Excuses(record)
        self.pairs = Counter((pair.source, pair.target) for pair in record.pairs)
        self.active = cache(self.find_active)
        self.solved: dict[object, dict[tuple[str, str], Lack]] = {}
        self.state = cache(self.find_state)
        self.two_paths = cache(
            lambda active, a, b: two_paths(self.state(active)[0], a, b)
        )

    def find_active(self, step: int) -> tuple[int, ...]:
        faults = enumerate(self.record.faults)
        return tuple(n for n, f in faults if f.start <= step * STEP_S < f.end)

    def find_state(
        self, active: tuple[int, ...]
    ) -> tuple[list[Link], dict[tuple[str, str], Lack]]:
        faults = [self.record.faults[n] for n in active]
        links = surviving(self.excuses, faults)
        demand = {
            ends: count * PAIR_KBPS
            for ends, count in self.pairs.items()
            if not parted(self.excuses, faults, *ends)
        }
        if (state := (*links, *demand)) not in self.solved:
            self.solved[state] = lacks(links, demand)
        return links, self.solved[state]

    def lack(self, pair: Pair, at: float, shielded: bool) -> Lack:
        """The worst that the pair's supply has been in the 5 s up to `at`."""
        steps = range(int((at - RECOVERY_S) / STEP_S), int(at / STEP_S) + 2)
        ends, found = (pair.source, pair.target), [AMPLE]
        for active in {self.active(step) for step in steps}:
            # A pair that is itself parted has an excuse of its own, with its own grace.
            if lack := self.state(active)[1].get(ends):
                found.append(lack)
                if shielded and not self.two_paths(active, *ends):
                    found.append(ONE_PATH)
        return min(found, key=WORST_FIRST.index)
