"""A removal that was made `--offline` gets the same checks at the next command (docs/operations.md).

West is lost and recovered at `far`, whose line to west's recorder is cut. West is retired `--offline`, and `sync` follows.
The control leaves out `--offline`.
"""

import time
from typing import Any

from bugs.rig import Client, Faults, Net, bug, bundle, ring, stage, wait_for
from bugs.rig.lines import Lines


def status(net: Net, node: str) -> Any:
    return Client("operator", net[node].address(), net.identity("operator")).ask("GET", "/admin/v1/status").body["status"]


@bug("W923", "fixed", seconds=15)
def before_its_wraps_are_fetched(control: bool) -> Faults:
    apps = [{"name": name, "recovery": "far"} for name in ("alice", "anna")]
    with bundle(shape := ring(west=apps, north=[], east=[], far=[], south=[])) as net:
        lines = Lines(net)
        net.install_all()
        keys = net.caller("alice").issue("anna", number=4)
        time.sleep(2)
        recorder = list(shape.apps)[status(net, "west")["machine"]["recorder"]]
        stage(recorder != "far", "the recorder is another node")
        lines.lines[frozenset(("far", recorder))].is_cut = True
        net.kill("west")
        wait_for("the recovery", lambda: "recovered" in net["far"].alarms() and status(net, "far")["awaited_facts"])
        net.admin("evacuate", "west", "--to", "far", "--stopped")
        net.admin(*["--offline"] * (not control), "retire-node", "west")
        synced = net.admin("sync").returncode
        if net.caller("anna", "far").collect("alice", keys, 5) == "400":
            yield f"acknowledged keys get a final 400, after a sync that exited with {synced}"
