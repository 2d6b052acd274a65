"""Whoever can alter a row, but lacks its pad, must not be able to make the two ends differ."""

import sqlite3
from contextlib import closing

from bugs.rig import Faults, bug, diamond
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books


@bug("W790", "fixed", seconds=10)
def with_its_checksum_removed(control: bool) -> Faults:
    with beside_a_peer(diamond(200, ["alice"], [foreign("zoe", "alice")])) as (
        net,
        peer,
    ):
        net.install_all()
        wait_for_books(net)
        keys = peer.relay(new_keys())
        net.stop("west", "east")
        for name in [] if control else ["west", "east"]:
            with closing(sqlite3.connect(net[name].data / "crossings.db")) as book:
                book.executescript(
                    "UPDATE keys SET hidden = zeroblob(32); DELETE FROM notes"
                )
        net.start("west", "east")
        net.settle()
        if net.client("alice").collect("zoe", keys, 30) == "mismatch":
            yield "the slave got other bytes"
