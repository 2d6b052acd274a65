"""Once `evacuate` exits with 0, its masters are served without their old home (docs/operations.md).

Alice has about 9,000 keys under tokens, and the two sites are 20 ms apart. The controls wait until east has her last token.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Client, Faults, Key, Net, Shape, bug, bundle, links, stage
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
        net.must("evacuate", "west", "--to", "east")
        stage(not control or alice.issue("bob", **BATCH) == last, "the token follows her")
        yield net, alice, last


@bug("S1025", "open", "a new token gets catching_up", seconds=30)
def then_the_site_is_stopped(control: bool) -> Faults:
    with evacuated(control) as (net, alice, _):
        net.stop("west")
        alice.token = "new"
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"`evacuate` exited with 0, and a new token gets {outcome}"


@bug("W1026", "by-timing", "a second set of keys", seconds=30)
def then_the_site_is_retired(control: bool) -> Faults:
    with evacuated(control) as (net, alice, last):
        if net.admin("retire-node", "west").returncode == 0 and alice.issue("bob", **BATCH) != last:
            yield "the retry got a second set of keys"
