"""A peer's keys are taken in while a gateway gains a neighbour (docs/gateways.md#one-pair-for-each-id)."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Faults, Net, bug, sites, within
from bugs.rig.foreign import ZOE, KeyManager, beside_a_peer, new_keys, wait_for_books


@contextmanager
def serving() -> Iterator[tuple[Net, KeyManager]]:
    with beside_a_peer(sites(200, ["alice"], [ZOE])) as (net, peer):
        net.install_all()
        wait_for_books(net)
        peer.relay(new_keys())
        yield net, peer


def stays_stopped(peer: KeyManager) -> Faults:
    time.sleep(2)
    if not within(20, lambda: peer.send(new_keys()) == "relayed"):
        yield f"the peer's keys are refused: {peer.send(new_keys())}"


@bug("S1740", "fixed", seconds=20)
def that_is_not_yet_installed() -> Faults:
    with serving() as (net, peer):
        net.admin("add-node", "annex", "--host", net.new_host())
        net.admin("add-link", "east", "annex", "--kbps", 200)
        yield from stays_stopped(peer)


@bug("S1740", "fixed", seconds=20)
def while_another_neighbour_is_dead() -> Faults:
    with serving() as (net, peer):
        net.kill("north")
        net.admin("add-link", "east", "west", "--kbps", 200)
        yield from stays_stopped(peer)
