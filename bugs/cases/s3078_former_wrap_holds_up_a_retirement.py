"""A recovered site can be retired, although its slave's recovery node was changed while a key waited.

In the control the recovery node is the last one from the start.
"""

import json
import time

from bugs.rig import Faults, Shape, bug, deploy, links, stage, wait_for, within


@bug("S3078", "open", "only it can give out", seconds=35)
def after_a_change_of_recovery_node(control: bool) -> Faults:
    anna = {"name": "anna", "recovery": "second" if control else "first"}
    edges = links(" ".join(f"{it}-north {it}-south" for it in ("west", "first", "second")), 300)
    with deploy(Shape({"west": ["alice", anna], "first": (), "second": (), "north": None, "south": None}, edges)) as net:
        keys = net.caller("alice").issue("anna")
        if not control:
            apps = net.apps()
            apps["anna"]["recovery"] = "second"
            (net.dir / "applications.jsonl").write_text("".join(json.dumps(it) + "\n" for it in apps.values()))
            net.must("sync")
            wait_for("the new wrap", lambda: any(it["event"] == "resent" for it in net.trail("--id", keys[0]["key_ID"])))
        time.sleep(2)

        net.kill("west")
        wait_for("the recovery", lambda: "recovered" in net["second"].alarms())
        net.must("evacuate", "west", "--to", "second", "--stopped")
        if not within(10, lambda: net.admin("retire-node", "west").returncode == 0):
            yield f"retire-node is refused: {net.admin('retire-node', 'west').stderr[:110]}"
        stage(net.caller("anna").collect("alice", keys) == "ok", "Anna gets the key without west")
