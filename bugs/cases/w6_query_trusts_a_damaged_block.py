"""After a flipped bit in the audit trail, the node must refuse its store, or `audit query` be right, warn or fail."""

import random
import sqlite3
import time
from collections import Counter
from contextlib import closing
from functools import partial

from bugs.rig import Faults, bug, ring, up


@bug("W6", "open", "with exit 0 and no warning", seconds=20)
def twenty_flipped_bits() -> Faults:
    with up(ring(a=["alice", "amy"], b=[], c=[])) as net:
        for _ in range(8):
            net.caller("amy").collect("alice", net.caller("alice").issue("amy", number=50))
        time.sleep(2)
        query = partial(net.run, "audit query", "--node", "a", "--master", "alice", "--json")
        right, store, dice, silent = query(), net["a"].data / "store.db", random.Random(1), Counter[str]()
        net.stop("a")
        with closing(sqlite3.connect(store)) as database:
            first, body = database.execute("SELECT first, body FROM audit ORDER BY length(body) DESC").fetchone()
        for _ in range(20):
            damaged = bytearray(body)
            damaged[dice.randrange(len(body))] ^= 1 << dice.randrange(8)
            with closing(sqlite3.connect(store)) as database, database:
                database.execute("UPDATE audit SET body = ? WHERE first = ?", (bytes(damaged), first))
            net.start("a")
            if net["a"].comes_up():
                answer = query()
                had, has = set(right.stdout.splitlines()), set(answer.stdout.splitlines())
                if had != has and (answer.returncode, answer.stderr) == (0, right.stderr):
                    silent["invented" if has - had else "missing"] += 1
            net.stop("a")
        if silent:
            yield f"wrong answers with exit 0 and no warning: {dict(silent)}"
