"""Every acknowledged key can be collected at the recovery node (docs/recovery.md), a peer's too.

The gateway and the slave's node restart with rows as release 0.3.0 stored them. In the control they only restart.
The network is not finalised, since such rows are forgeries after that.
"""

import json
import sqlite3
from contextlib import closing

from bugs.rig import Faults, bug, sites, wait_for
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books

PATIENCE_S = 8


@bug("S952", "fixed", seconds=30)
def at_the_recovery_node(control: bool) -> Faults:
    shape = sites(
        200, [{"name": "alice", "recovery": "north"}], [foreign("zoe", "alice"), "bob"]
    )
    with beside_a_peer(shape) as (net, peer):
        network = json.loads((net.dir / "map.json").read_text())
        (net.dir / "map.json").write_text(
            json.dumps(network | {"formats": {"protocol": 5, "store": 6}})
        )
        net.must("--offline", "sync")
        net.install_all()
        wait_for_books(net)
        relayed, own = peer.relay(new_keys()), net.caller("bob").issue("alice")
        net.stop("west", "east")
        for name in [] if control else ["west", "east"]:
            with closing(sqlite3.connect(net[name].data / "crossings.db")) as book:
                for table in "notes", "noted", "tenants", "sealing", "seals", "ids":
                    book.execute(f"DROP TABLE {table}")
        net.start("west", "east")
        net.settle()
        wait_for_books(net)
        net.wait_for_clean_status()
        net.kill("west")
        alice = net.caller("alice", "north")
        wait_for(
            "a key from our own network", lambda: alice.collect("bob", own) == "ok"
        )
        if (outcome := alice.collect("zoe", relayed, PATIENCE_S)) != "ok":
            yield f"a relayed key gets {outcome} for {PATIENCE_S} s, while one from our own network is served"
