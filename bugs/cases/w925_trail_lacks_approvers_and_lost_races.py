"""The trail has each change of configuration, with who made or approved it (docs/storage.md).

A node is stopped during two approved changes, or in the control during one.
In the second case it takes a change that then loses a race. That control looks at a node on the winning side.
"""

import json

from bugs.rig import Faults, bug, deploy, must, ring, wait_for
from bugs.rig.operators import Operators


@bug("W925", "fixed", seconds=10)
def two_editions_at_once(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin()
        net.stop("west")
        operators.change("cap", "alice", 7654321, approver="rui")
        if not control:
            operators.change("cap", "bob", 5000)
        net.start("west")
        net.settle("west")
        must(operators.admin("olga", "pull"))
        wait_for("the entry", lambda: "-> 7654321" in json.dumps(net.trail("--node", "west", "--events")))
        if not any("approved" in line and "rui" in line for line in map(json.dumps, net.trail("--node", "west", "--events"))):
            yield "west's trail has alice's new cap, but not that rui approved it"


@bug("W925", "fixed", seconds=15)
def after_a_lost_race(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        other, node = net.second_directory(), "east" if control else "west"
        net.stop("east", "north")
        net.admin("cap", "alice", 7654321, dir=other)
        net.stop("west")
        net.start("east", "north")
        wait_for("two nodes", lambda: all(net[name].monitor("/healthz")[0] == 200 for name in ("east", "north")))
        net.admin("cap", "bob", 5000)
        net.start("west")
        wait_for("the conflict", lambda: all("config-conflict" in net[name].alarms() for name in net.nodes))
        net.admin("pull")
        net.must("sync")
        lines = [line for line in map(json.dumps, net.trail("--node", node, "--events")) if "7654321" in line]
        print(*lines, sep="\n")
        if not any("lost-a-race" in line for line in lines):
            yield f"{node}'s trail has alice's cap {len(lines)} times, but not that it lost and was undone"
