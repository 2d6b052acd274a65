"""A recovery node must have all of its masters' tokens, those from a retired home too."""

import json
import time

from bugs.rig import Faults, Shape, bug, deploy, links, stage, wait_for

SHAPE = Shape(
    {"west": [{"name": "alice", "recovery": "south"}], "east": ["bob"], "north": (), "south": ()},
    links("west-north west-south north-east south-east north-south", 200)
    + links("hub-north hub-south hub-east r1-north r1-east r2-north r2-east", 200),
)
"""With the relays, north still serves while two sites are down."""


@bug("W1007", "fixed", seconds=35)
def after_a_second_recovery(control: bool) -> Faults:
    """In the control, the lost site is not retired."""
    with deploy(SHAPE) as net:
        alice, at_north = net.caller("alice"), net.caller("alice", "north")
        alice.token = at_north.token = "first"
        keys = alice.issue("bob")

        net.kill("west")
        wait_for("west's recovery", lambda: "recovered" in net["south"].alarms())
        net.must("evacuate", "west", "--to", "south", "--stopped")
        if not control:
            net.must("retire-node", "west")
        stage(alice.issue("bob") == keys, "south has her token")

        apps = net.apps()
        apps["alice"]["recovery"] = "north"
        (net.dir / "applications.jsonl").write_text("".join(json.dumps(app) + "\n" for app in apps.values()))
        stage(net.admin("sync").returncode != 2, "she has a new recovery node")
        time.sleep(4)

        net.kill("south")
        wait_for("south's recovery", lambda: "recovered" in net["north"].alarms())
        if (retry := at_north.insist("bob", "enc_keys")).keys != keys:
            yield f"the retry got {'other keys' if retry.keys else retry.outcome}"
