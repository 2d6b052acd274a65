"""Small wrong answers at the interfaces. Each control puts its request in the usual way."""

import time
from dataclasses import replace

from bugs.rig import Faults, Net, bug, deploy, links, pair, stage


def network() -> Net:
    return deploy(replace(pair(), links=links("west-east", 400)), hosts=2)


@bug("W15", "open", "as delivered", seconds=8)
def a_key_that_skip_refused(control: bool) -> Faults:
    with network() as net:
        id = net.client("alice").issue("bob")[0]["key_ID"]
        if not control:
            reply = net.client("bob").ask("GET", f"/key/{id.replace('-', '')}?remoteSystemID=alice")
            stage(reply.status == 401, f"SKIP answered a single-path key with {reply.outcome}")
        time.sleep(2)
        events = {entry["event"] for entry in net.trail("--id", id)}
        stage("issued" in events, "the key is not in the trail")
        if "delivered" in events:
            yield "the key is in the audit trail as delivered"
