"""A retry under the same `Idempotency-Key` adds nothing to a report (docs/history.md). The controls only retry."""

import json
import time
from collections.abc import Callable

from bugs.rig import Faults, Net, bug, deploy, sites, stage


def retried_after(change: Callable[[Net], object], control: bool) -> Faults:
    with deploy(sites(200)) as net:
        alice, bob = net.caller("alice"), net.caller("bob")
        alice.token = bob.token = "once"
        keys = alice.issue("bob")
        stage(bob.collect("alice", keys) == "ok", "bob collects the key")
        time.sleep(2)
        if not control:
            change(net)
        stage(alice.issue("bob") == keys and bob.collect("alice", keys) == "ok", "the retries get the same key")
        time.sleep(2)
        (pair,) = json.loads(net.run("report", "--json").stdout)["pairs"]
        if (pair["keys"], pair["collected"]) != (1, 1):
            yield f"there was one key, and the report has {pair['keys']} issued and {pair['collected']} collected"


@bug("W1212", "fixed", seconds=20)
def after_a_restart(control: bool) -> Faults:
    def restart(net: Net) -> None:
        net.stop("east")
        net.start("east")
        net.settle()

    yield from retried_after(restart, control)


@bug("W1212", "fixed", seconds=20)
def after_a_move(control: bool) -> Faults:
    yield from retried_after(lambda net: net.must("move", "alice", "--node", "north"), control)
