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


@bug("W1026", "fixed", seconds=50)
def then_the_site_is_retired(control: bool) -> Faults:
    """She has no key, since one that waits would hold west back by itself."""
    yield from across_a_cut(control, has_key=False)


@bug("W1026", "fixed", seconds=30)
def then_a_call_is_retried(control: bool) -> Faults:
    yield from across_a_cut(control, has_key=True)


def across_a_cut(control: bool, has_key: bool) -> Faults:
    """The line between the two sites is cut, except in the control, so east cannot learn what tokens she has."""
    with bundle(SHAPE) as net:
        line = Lines(net).lines[frozenset(("west", "east"))]
        net.install_all()
        alice = net.caller("alice")
        alice.token = "the call"
        first = has_key and alice.issue("bob")
        line.is_cut = not control
        for command, code in [("evacuate west --to east", 1)] + [("retire-node west", 2)] * (not has_key):
            done = net.admin(*command.split())
            is_held_up = "has yet to fetch its masters' tokens" in done.stderr
            if (done.returncode, is_held_up) != ((0, False) if control else (code, True)):
                yield f"{command} exited with {done.returncode}: {done.stderr}"
        line.is_cut = False
        if not within(30, lambda: net.admin("sync").returncode == 0):
            yield "no sync finishes the move"
        elif first and alice.issue("bob") != first:
            yield "the retry got a second key"
