"""Availability counts the time down of the sites that a pair then had (docs/history.md).

West is lost, and Alice's recovery node serves her throughout. In the control the operator also evacuates her.
"""

import json
import time
from datetime import UTC, datetime

from bugs.rig import (
    Faults,
    Shape,
    bug,
    deploy,
    links,
    must,
    paced,
    rekey,
    stage,
    wait_for,
)

SHAPE = Shape(
    {"west": [{"name": "alice", "recovery": "east"}], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east north-south", 100),
)


def utc() -> str:
    return datetime.now(UTC).isoformat()


@bug("W1024", "fixed", seconds=45)
def until_the_site_is_back(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        alice, bob = net.client("alice", "east"), net.client("bob")
        net.kill("west")
        wait_for("the recovery", lambda: rekey(alice, bob) == "ok")
        if control:
            net.must("evacuate", "west", "--to", "east", "--stopped")
        time.sleep(3)
        since = utc()
        for _ in paced(2, 15):
            stage(bob.collect("alice", alice.issue("bob")) == "ok", "a rekey")
        until = utc()
        net.start("west")
        net.settle()
        time.sleep(2)
        report = json.loads(must(net.run("report", "--json", "--since", since, "--until", until)).stdout)
        if (share := report["pairs"][0]["availability"]) < 0.1:
            yield f"every rekey was served, and the pair's availability is {share:.0%}"
