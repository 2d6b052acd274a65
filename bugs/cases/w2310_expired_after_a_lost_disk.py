"""No trail calls a collected key expired. In the control the slave's node keeps its disk."""

import time
from functools import partial

from bugs.rig import Faults, Key, Net, Shape, bug, deploy, links, stage, within

MESH = "west-north north-east west-south south-east north-south west-fifth fifth-east"
# A source records `unknown` if a recount takes 100 ms, so each master is a further try.
MASTERS = ["alice", "amy", "ann", "ava", "aya"]
SHAPE = Shape({"west": MASTERS, "east": ["bob"], "north": (), "south": (), "fifth": ()}, links(MESH, 100))


def has(net: Net, keys: list[Key], *events: str) -> bool:
    return any(entry["event"] in events for entry in net.trail("--id", keys[0]["key_ID"]))


@bug("W2310", "open", "collected key is recorded as expired", seconds=20)
def at_the_slaves_node(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        issued = {master: net.caller(master).issue("bob") for master in MASTERS}
        time.sleep(3)
        net.kill("west")
        for master, keys in issued.items():
            stage(net.caller("bob").collect(master, keys) == "ok", "the key was not collected")
        net.kill("east")
        if not control:
            net["east"].wipe()
        net.start("west", "east")
        net.settle()
        for master, keys in issued.items():
            within(0 if control else 20, partial(has, net, keys, "resent"))
            net.admin("revoke", master)
            within(2 if control else 10, partial(has, net, keys, "expired", "unknown"))
            if has(net, keys, "expired"):
                yield f"{master}'s collected key is recorded as expired"
                return
