"""Entries stay until the trail's size is passed, and the oldest go first (docs/storage.md#retention).

East's trail is full, and its recorder's goes further back. CI has no release 0.5.0, so the network only starts with
its formats.
"""

import json
import re

from bugs.rig import Faults, Shape, bug, bundle, links, stage, within
from bugs.rig.machine import set_table

MESH = "west-north north-east west-south south-east north-south west-fifth fifth-east"
SHAPE = Shape({"west": ["alice"], "east": ["bob"], "north": (), "south": (), "fifth": ()}, links(MESH, 8000))


@bug("L3553", "fixed", seconds=100)
def after_finalise() -> Faults:
    """Then east loses its note of how late its trail is whole, and so compares all time."""
    with bundle(SHAPE) as net:
        set_table(net.dir / "nodes/east/node.toml", "audit", megabytes=1)
        network = json.loads((net.dir / "map.json").read_text())
        (net.dir / "map.json").write_text(json.dumps(network | {"formats": {"protocol": 6, "store": 7}}))
        net.must("--offline", "sync")
        net.install_all()
        net.wait_for_clean_status()
        alice, bob = net.client("alice"), net.client("bob")
        for _ in range(1300):
            stage(bob.collect("alice", alice.issue("bob", number=128, size=128)) == "ok", "a batch was not collected")
        net.kill("east")
        net.start("east")
        net.settle()

        def export() -> tuple[int, bool]:
            """Its first entry's number, and whether it has a start."""
            text = net.run("audit export", "--node", "east").stdout
            return min(map(int, re.findall(r'"first":(\d+)', text)), default=0), '"started"' in text

        first, has_start = export()
        stage(first > 0 and has_start, "the trail is not full, or lacks the start")

        def watch(when: str) -> Faults:
            if within(40, lambda: (found := export())[0] > first and not found[1]):
                yield f"{when} the newest start is gone, and the trail begins at entry {export()[0]}, not {first}"

        net.must("finalise")
        yield from watch("after finalise")
        net.kill("east")
        (net["east"].data / "recopy.json").unlink()
        net.start("east")
        net.settle()
        yield from watch("after comparing all time")
