"""Bounds the most of a demand that any routing could carry: the maximum concurrent flow."""

from collections import defaultdict
from collections.abc import Iterator
from heapq import heappop, heappush
from typing import NamedTuple

from audit.plan import Link

Demand = dict[tuple[str, str], float]  # kbit/s between two nodes.
ROUNDS = 300  # As many again come first, to let the prices settle.
# How fast a link's price rises with its load. Less is looser; more makes routings swing.
STEEPNESS = 0.15


class Bound(NamedTuple):
    """Supply over demand is at least `low`, which a routing reaches, and at most `high`."""

    low: float
    high: float
    scarce: set[Link]


class Graph:
    def __init__(self, links: list[Link]) -> None:
        self.next: dict[str, list[tuple[str, Link]]] = defaultdict(list)
        for link in links:
            self.next[link.a].append((link.b, link))
            self.next[link.b].append((link.a, link))

    def reach(self, source: str) -> set[str]:
        return {source, *self.tree(source, defaultdict(float))}

    def tree(
        self, source: str, price: dict[Link, float]
    ) -> dict[str, tuple[str, Link]]:
        """Each node's last hop on its cheapest path from `source`, nearest first."""
        hops: dict[str, tuple[str, Link]] = {}
        queue = sorted((price[k], far, source, k) for far, k in self.next[source])
        while queue:
            cost, node, parent, link = heappop(queue)
            if node != source and node not in hops:
                hops[node] = parent, link
                for far, onward in self.next[node]:
                    if far not in hops:
                        heappush(queue, (cost + price[onward], far, node, onward))
        return hops


def route(
    graph: Graph, source: str, targets: dict[str, float], price: dict[Link, float]
) -> Iterator[tuple[Link, float]]:
    """Each link's load when `source` sends everything along its cheapest paths."""
    through = defaultdict(float, targets)
    for node, (parent, link) in reversed(graph.tree(source, price).items()):
        through[parent] += through[node]
        yield link, through[node]


def bound(links: list[Link], demand: Demand) -> Bound:
    """Routes all demand again and again, at prices that rise with each link's load.

    The mean of the routings is a flow, so it proves `low`. Any prices prove `high`: the
    demand cannot cost more, along its cheapest paths, than all the links are worth.
    """
    graph, wanted = Graph(links), defaultdict[str, dict[str, float]](dict)
    for (source, target), kbps in demand.items():
        wanted[source][target] = kbps
    used, worth = dict.fromkeys(links, 0.0), dict.fromkeys(links, 0.0)
    price = {link: 1 / link.kbps for link in links}
    step = 0.0
    for turn in range(-ROUNDS, ROUNDS):
        if turn == 0:
            used, worth = dict.fromkeys(links, 0.0), dict.fromkeys(links, 0.0)
        for source, targets in wanted.items():
            for link, kbps in route(graph, source, targets, price):
                used[link] += kbps / link.kbps
                price[link] *= 1 + step * kbps / link.kbps
        if turn < 0:
            step = STEEPNESS * (turn + ROUNDS + 1) / max(used.values())
        total = sum(price[link] * link.kbps for link in links)
        for link in links:
            price[link] /= total
            worth[link] += price[link] * link.kbps
    price = {link: worth[link] / link.kbps for link in links}
    cost = sum(
        kbps * price[link]
        for source, targets in wanted.items()
        for link, kbps in route(graph, source, targets, price)
    )
    scarce = {link for link in links if worth[link] > max(worth.values()) / 100}
    return Bound(ROUNDS / max(used.values()), sum(worth.values()) / cost, scarce)
