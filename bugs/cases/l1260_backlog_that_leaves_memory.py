"""A node that is cut off makes every copy afterwards (docs/storage.md#the-audit-trail), also of what it reads back from its disk."""

import json
import time

from bugs.rig import Faults, bug, bundle, sites, stage, within
from bugs.rig.lines import Lines

SLAVES = ["bob", "bea", "ben"]


@bug("L1260", "fixed", seconds=30)
def after_a_cut() -> Faults:
    with bundle(sites(5000, east=SLAVES)) as net:
        lines = Lines(net)
        net.install_all()
        net.wait_for_clean_status()
        alice = net.client("alice")
        batches = {slave: [alice.issue(slave, number=128, size=128) for _ in range(60)] for slave in SLAVES}
        time.sleep(3)
        lines.set("east", is_cut=True)
        for slave, its in batches.items():
            client = net.client(slave)
            stage(all(client.collect("alice", keys) == "ok" for keys in its), "east serves while it is cut off")
        lines.set("east")
        given = {key["key_ID"] for its in batches.values() for keys in its for key in keys}
        others = [name for name in net.nodes if name != "east"]

        def uncopied() -> int:
            exports = "".join(net.run("audit export", "--node", name).stdout for name in others)
            blocks = map(json.loads, exports.splitlines())
            keys = (entry["key"] for block in blocks for entry in block["entries"] if "key" in entry)
            return len(given - {key["id"] for key in keys if key["event"] == "delivered-copy"})

        if not within(60, lambda: uncopied() == 0):
            yield f"{uncopied()} of {len(given)} deliveries have no copy"
