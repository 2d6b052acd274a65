"""A retry for a batch that is half collected must get no other keys, although release 0.3.0 saw those collections.

It is staged only if KEYBRAID_0_3_0 names that release's program. In the controls, that release never runs.
"""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from bugs.rig import (
    KEYBRAID,
    Client,
    Faults,
    Net,
    Shape,
    bug,
    deploy,
    links,
    stage,
    wait_for,
)

SHAPE = Shape(
    {"west": [{"name": "alice", "recovery": "east"}], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east north-south", 100),
)
BATCH = {"number": 4}


def retry(alice: Client) -> str:
    alice.token = "the call"
    return alice.insist("bob", "enc_keys", BATCH).outcome


def upgrade(net: Net, name: str) -> None:
    net.stop(name)
    net[name].command[0] = str(KEYBRAID)
    net.start(name)
    net.settle()


@contextmanager
def half_collected(control: bool) -> Iterator[Net]:
    earlier = KEYBRAID if control else Path(os.environ.get("KEYBRAID_0_3_0", ""))
    stage(earlier.is_file(), "KEYBRAID_0_3_0 names no program")
    with (
        patch("bugs.rig.net.KEYBRAID", earlier),
        patch("bugs.rig.launch.KEYBRAID", earlier),
        deploy(SHAPE) as net,
    ):
        alice, bob = net.client("alice"), net.client("bob")
        alice.token = "the call"
        stage(
            bob.collect("alice", alice.issue("bob", **BATCH)[:2]) == "ok",
            "Bob collects half of the batch",
        )
        bob.call("alice", "status")
        wait_for("those keys to be forgotten", lambda: retry(alice) == "400")
        yield net


@bug("W906", "by-timing", "a second set of keys", seconds=20)
def at_an_upgraded_home(control: bool) -> Faults:
    with half_collected(control) as net:
        time.sleep(2)
        upgrade(net, "west")
        if retry(net.client("alice")) == "ok":
            yield "the retry got a second set of keys"


@bug("W906", "by-timing", "a second set of keys", seconds=30)
def at_an_upgraded_recovery_node(control: bool) -> Faults:
    with half_collected(control) as net:
        upgrade(net, "east")
        time.sleep(7)
        net.kill("west")
        wait_for("the recovery", lambda: "recovered" in net["east"].alarms())
        if retry(net.client("alice", "east")) == "ok":
            yield "the retry got a second set of keys"
