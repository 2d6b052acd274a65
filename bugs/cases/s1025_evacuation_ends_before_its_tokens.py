"""Once `evacuate` exits with 0, its masters are served without their old home (docs/operations.md).

Alice has about 9,000 keys under tokens, and the two sites are 20 ms apart. The controls wait until east has her last token.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Client, Faults, Key, Net, Shape, bug, bundle, links, stage, within
from bugs.rig.lines import Lines

SHAPE = Shape(
    {"west": ["alice"], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east north-south", 3000),
)
BATCH = {"number": 128, "size": 128}


@contextmanager
def evacuated(control: bool) -> Iterator[tuple[Net, Client, list[Key]]]:
    """With Alice, whose token is that of her last keys."""
    with bundle(SHAPE) as net:
        Lines(net).lines[frozenset(("west", "east"))].round_trip_s = 0.02
        net.install_all()
        net.wait_for_clean_status()
        alice = net.caller("alice")
        for call in range(70):
            alice.token = call
            last = alice.issue("bob", **BATCH)
        if net.admin("evacuate", "west", "--to", "east").returncode:
            net.must("sync")
        stage(not control or alice.issue("bob", **BATCH) == last, "the token follows her")
        yield net, alice, last


@bug("S1025", "fixed", seconds=30)
def then_the_site_is_stopped(control: bool) -> Faults:
    with evacuated(control) as (net, alice, _):
        net.stop("west")
        alice.token = "new"
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"`evacuate` exited with 0, and a new token gets {outcome}"


@bug("W1026", "fixed", seconds=30)
def then_the_site_is_retired(control: bool) -> Faults:
    """The line between the two sites is cut, except in the control, so east cannot learn what tokens she has."""
    with bundle(SHAPE) as net:
        line = Lines(net).lines[frozenset(("west", "east"))]
        net.install_all()
        line.is_cut = not control
        if (moved := net.admin("evacuate", "west", "--to", "east")).returncode != (0 if control else 1):
            yield f"evacuate exited with {moved.returncode}"
        if (retired := net.admin("retire-node", "west")).returncode != (0 if control else 2):
            yield f"retire-node exited with {retired.returncode}"
        line.is_cut = False
        if not within(30, lambda: net.admin("sync").returncode == 0):
            yield "no sync finishes the move"
