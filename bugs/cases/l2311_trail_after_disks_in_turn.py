"""The trail outlives disks that are lost one at a time. In the control only the first is lost."""

import time

from bugs.rig import Faults, Shape, bug, deploy, links, stage, within

MESH = "west-north north-east west-south south-east north-south west-fifth fifth-east"
SHAPE = Shape({"west": ["alice"], "east": ["bob"], "north": (), "south": (), "fifth": ()}, links(MESH, 100))


@bug("L2311", "open", "no trail says who was issued the key", seconds=25)
def of_a_node_and_its_recorder(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        keys = net.caller("alice").issue("bob")

        def holders() -> set[str]:
            entries = net.trail("--id", keys[0]["key_ID"])
            return {entry["node"] for entry in entries if entry["event"] in ("issued", "issued-copy")}

        def lose_disk(node: str) -> None:
            net.kill(node)
            net[node].wipe()
            net.start(node)
            net.settle()
            time.sleep(5)

        stage(within(20, lambda: bool(holders())), "the key was never in the trail")
        time.sleep(3)
        lose_disk("west")
        # A change of recorder can leave a copy at several nodes, and a query names only one.
        spared = set() if control else set(net.nodes) - {"west"}
        while recorders := holders() & spared:
            spared.remove(min(recorders))
            lose_disk(min(recorders))
        if not within(3, lambda: bool(holders())):
            yield "no trail says who was issued the key"
