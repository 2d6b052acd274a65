#!/usr/bin/env python3
"""Upgrades a network of the last release, takes it back, upgrades it again and finalises it. Every key is checked.

    KEYBRAID=old/keybraid python3 -m journal.measurements.there_and_back target/release/keybraid

Before each step, keys are issued with and without tokens, and some are collected under tokens. Machines are then killed,
so that no orderly stop tidies their disks. After it, every token must get its own keys again, and every waiting key its bytes.
"""

import itertools
import sys
import time
from collections.abc import Callable

from bugs.rig import KEYBRAID, Key, Net, bundle, diamond, stage
from bugs.rig.tools import must, run

tokens = itertools.count()


def check_across(net: Net, step: Callable[[], object]) -> int:
    """Returns how many keys it has checked."""
    alice, bob = net.caller("alice"), net.caller("bob")
    calls: list[tuple[int | None, int | None, list[Key]]] = []
    for call in range(90):
        issued_under, read_under = (
            next(tokens) if call % 3 >= least else None for least in (1, 2)
        )
        alice.token, bob.token = issued_under, read_under
        keys = alice.issue("bob", number=1 + call % 4)
        stage(
            read_under is None or bob.collect("alice", keys) == "ok",
            "a key is collected",
        )
        calls.append((issued_under, read_under, keys))
    step()
    for issued_under, read_under, keys in calls:
        alice.token, bob.token = issued_under, read_under
        stage(
            issued_under is None or alice.issue("bob", number=len(keys)) == keys,
            "a retry gets its own keys",
        )
        stage(bob.collect("alice", keys) == "ok", "the slave gets the same bytes")
    return sum(len(keys) for *_, keys in calls)


def restart(net: Net, program: object, *groups: list[str]) -> None:
    for group in groups:
        net.kill(*group)
        for name in group:
            net[name].command[0] = str(program)
        net.start(*group)
        net.settle()


def main(new: str) -> None:
    with bundle(diamond(1000, standbys=["west", "east"])) as net:
        net.install_all()
        time.sleep(5)
        each = [[name] for name in reversed(net.nodes)]
        steps: dict[str, Callable[[], object]] = {
            "upgrade": lambda: restart(net, new, *each),
            "back": lambda: restart(net, KEYBRAID, *each),
            "upgrade again": lambda: restart(net, new, *each),
            "finalise": lambda: must(run(new, "admin", "--dir", net.dir, "finalise")),
            "both sites at once": lambda: restart(
                net, new, net.machines_of("west") + net.machines_of("east")
            ),
            "each in turn": lambda: restart(net, new, *each),
        }
        for name, step in steps.items():
            print(f"{name}: {check_across(net, step)} keys are right", flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
