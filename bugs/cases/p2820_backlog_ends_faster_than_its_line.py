"""P2820: a backlog that ends at once fills a site's lines, and all its other pairs wait behind that."""

import itertools
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from bugs.rig import (
    Background,
    Faults,
    Net,
    bug,
    bundle,
    now,
    rekey,
    sites,
    stage,
    tally,
    wait_for,
)
from bugs.rig.lines import Lines

TEN_MEGABITS = 1_250_000
SLAVES = [f"slave{number}" for number in range(10)]
BYSTANDERS = {"a critical pair": ("carol", "bob"), "a pair within the site": ("alice", "anna")}


@contextmanager
def with_backlog(batches: int, **limits: int) -> Iterator[tuple[Net, Lines]]:
    """With 78 batches, each pair is just within the default `quota_keys`."""
    west: list[str | dict[str, str]] = ["bulky", "alice", "anna", {"name": "carol", "priority": "critical"}]
    with bundle(sites(20_000, west, [*SLAVES, "bob"])) as net:
        lines, tokens = Lines(net), itertools.count()
        net.install_all()
        net.set_limits(*net.nodes, reserve_s=2, **limits)
        net.settle()
        master = net.client("bulky")
        for slave in SLAVES * batches:
            master.token = next(tokens)
            master.issue(slave, number=128)
        time.sleep(2)
        yield net, lines


@contextmanager
def bystanders(net: Net, lines: Lines) -> Iterator[dict[str, Background]]:
    lines.set("west", bytes_per_s=TEN_MEGABITS)
    with ExitStack() as stack:
        ends = {name: [net.client(app) for app in pair] for name, pair in BYSTANDERS.items()}
        loads = {name: stack.enter_context(Background(10, partial(rekey, *it))) for name, it in ends.items()}
        time.sleep(3)
        stage(all(load.calls[-1].outcome == "ok" for load in loads.values()), "the other pairs are served")
        yield loads


def stops(loads: dict[str, Background], since: float) -> Faults:
    for name, load in loads.items():
        served = [since, *(call.began + call.took for call in load.since(since) if call.outcome == "ok"), now()]
        longest = max(later - earlier for earlier, later in itertools.pairwise(served))
        print(f"{name}: {tally(load.since(since))}, longest gap {longest:.1f} s")
        if longest > 1:
            yield f"{name} got no key for {longest:.1f} s"


@bug("P2820", "open", "got no key for", seconds=30, cores=2)
def revoked(control: bool) -> Faults:
    with with_backlog(1 if control else 78) as (net, lines), bystanders(net, lines) as loads:
        began = now()
        net.must("revoke", "bulky")
        time.sleep(10)
        yield from stops(loads, began)


@bug("P2820", "open", "got no key for", seconds=60, cores=2)
def expired_after_a_restart(control: bool) -> Faults:
    with with_backlog(1 if control else 78, key_lifetime_s=20) as (net, lines):
        net.stop("west")
        net.start("west")
        net.settle()
        with bystanders(net, lines) as loads:
            began = now()
            wait_for("the keys to expire", lambda: net["west"].total("uncollected_keys") < 500)
            time.sleep(12)
            yield from stops(loads, began)
