"""`explain` names the machine, disk or link, and the step that mends it (docs/diagnosis.md)."""

import json
import time
from collections.abc import Callable

from bugs.rig import (
    Background,
    Faults,
    Net,
    Shape,
    bug,
    diamond,
    links,
    rekey,
    stage,
    up,
    wait_for,
    within,
)
from bugs.rig.shapes import App


def is_explained(net: Net, pair: tuple[str, str], is_right: Callable[[list[str]], bool], **body: object) -> Faults:
    """A host that stalls is a cause too, so it waits for seconds in which the host has behaved."""
    causes: list[str] = []

    def look() -> bool:
        found = json.loads(net.run("explain", *pair, "--since", "6s", "--json").stdout)["causes"]
        causes[:] = [f"{it['cause']} {' '.join(it['at'])}: {it['step']}" for it in found]
        time.sleep(0.5)
        return is_right(causes)

    master, slave = map(net.caller, pair)
    with Background(8, lambda: rekey(master, slave, **body)):
        if not within(25, look):
            yield f"it says {causes}"


@bug("W2123", "fixed", seconds=20)
def a_relay_is_dead() -> Faults:
    with up(diamond(west=[{"name": "alice", "refuse_single_path": True}])) as net:
        net.kill("north")
        yield from is_explained(net, ("alice", "bob"), lambda causes: len(causes) == 1 and causes[0].startswith("down north:"))


@bug("W2123", "fixed", seconds=20)
def reserves_are_frozen() -> Faults:
    with up(diamond()) as net:
        net.wait_for_clean_status()
        net.kill(*net.nodes)
        net.start(*net.nodes)
        wait_for("frozen key", lambda: any("frozen-key" in net[name].alarms() for name in net.nodes))
        yield from is_explained(net, ("alice", "bob"), lambda causes: any("thaw" in it for it in causes), number=64)


@bug("W2123", "fixed", seconds=20, programs=["cc"])
def the_keepers_have_slow_disks() -> Faults:
    apps: list[App] = ["alice", {"name": "rita", "recovery": "south"}]
    shape = Shape({"west": apps, "east": [], "south": [], "north": None}, links("west-north north-east west-south south-east", 30), ["west"])
    with up(shape, shim=True) as net:
        for name in "north", "south":
            net[name].delay_syncs(150)
        yield from is_explained(net, ("alice", "rita"), lambda causes: any(it.startswith("disk north:") for it in causes) and not any("cores" in it for it in causes))


@bug("W2123", "fixed", seconds=20)
def a_restriction_has_been_lifted() -> Faults:
    with up(diamond(west=["alice", "anna"])) as net:
        net.must("restrict", "alice", "anna")
        alice = net.client("alice")
        wait_for("status to list her", lambda: alice.call("bob", "enc_keys").status == 401 and "401" in net.status().stdout)
        net.must("unrestrict", "alice")
        stage(alice.insist("bob", "enc_keys").status == 200, "she is served again")
        yield from is_explained(net, ("alice", "bob"), lambda causes: not causes)
