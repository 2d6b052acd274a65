"""Keys that only a stopped copy of a standby has come back after every other machine is restored (docs/takeover.md).

In the control the key is issued before the backup.
"""

import signal
import time

from bugs.rig import Client, Faults, Key, Net, bug, deploy, ids, sites, stage, wait_for
from bugs.rig.shapes import App

WEST: list[App] = [{"name": "alice", "recovery": "north"}, {"name": "anna", "recovery": "north"}, "arno"]
EAST: list[App] = [{"name": "bob", "recovery": "south"}, "bert"]
PAIRS = [("alice", "bob"), ("bob", "alice"), ("alice", "anna"), ("arno", "bert")]


def issue(master: Client, slave: str, token: object = None) -> list[Key]:
    """No key of this size is bound ahead, so the backup has none."""
    master.token = token
    return master.issue(slave, size=800)


@bug("L78", "fixed", seconds=45)
def once_marked_and_only_to_their_pairs(control: bool) -> Faults:
    with deploy(sites(200, WEST, EAST, standbys=["west"])) as net:
        nodes, standby = net.nodes, min(net.machines_of("west"), key=lambda name: net[name].is_active())
        if control:
            keys = {pair: issue(net.caller(pair[0]), pair[1]) for pair in PAIRS}
        backups = {name: net[name].snapshot() for name in nodes}
        copy = net.copy(standby)
        net.kill(standby)
        net.start(copy)
        net.settle(copy)
        if not control:
            keys = {pair: issue(net.caller(pair[0]), pair[1], f"token-{n}") for n, pair in enumerate(PAIRS)}
        time.sleep(1)
        net.signal(signal.SIGSTOP, copy)
        net.kill(*nodes)
        for name, backup in backups.items():
            net[name].restore(backup)
        net.start(*nodes)
        net.settle(*nodes)
        for master, slave in PAIRS:
            later = issue(net.caller(master), slave)
            stage(net.caller(slave).collect(master, later) == "ok", "a rekey after the restore")
        net.must("revoke", "arno")
        net.signal(signal.SIGCONT, copy)
        wait_for("the copy to stop", lambda: net[copy].total('role{role="replaced"}'))
        time.sleep(5)
        yield from judge(net, keys, is_marked=not control)


def judge(net: Net, keys: dict[tuple[str, str], list[Key]], is_marked: bool) -> Faults:
    if net.caller("bert").collect("arno", keys.pop(("arno", "bert"))) == "ok":
        yield "bert got a key of the revoked arno"
    if net.caller("bert").collect("alice", keys["alice", "bob"]) in ("ok", "mismatch"):
        yield "bert got bob's key"
    for (master, slave), issued in keys.items():
        reply = net.caller(slave).insist(master, "dec_keys", ids(issued))
        if reply.keys != issued:
            yield f"{slave} got {reply.outcome} for the key of {master}"
        elif is_marked and not any("repeat" in mark for mark in reply.marks):
            yield f"{slave} got the key of {master} with the marks {reply.marks}"
    time.sleep(3)
    for (master, slave), issued in keys.items():
        if (outcome := net.caller(slave).collect(master, issued)) != "400":
            yield f"{slave} asked again for the key of {master}, and got {outcome}"
