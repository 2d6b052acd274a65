"""A covered node has its audit trail on both machines (docs/standbys.md#try-it), and the oldest entries go first
(docs/storage.md#retention).

West's standby is away for longer than west's trail lasts. In the control the trail has room.
"""

import re

from bugs.rig import Faults, bug, bundle, sites, stage, wait_for, within
from bugs.rig.machine import set_table


@bug("L3700", "fixed", seconds=45)
def as_the_standby_returns(control: bool) -> Faults:
    with bundle(sites(8000, standbys=["west"])) as net:
        for name in net.dir.glob("nodes/west*/node.toml"):
            set_table(name, "audit", megabytes=1000 if control else 1)
        net.must("--offline", "sync")
        net.install_all()
        alice, bob = net.client("alice"), net.client("bob")

        def serve(batches: int) -> list[str]:
            keys = []
            for _ in range(batches):
                keys += (batch := alice.issue("bob", number=128, size=128))
                stage(bob.collect("alice", batch) == "ok", "a batch is collected")
            return [key["key_ID"] for key in keys]

        def export(name: str) -> tuple[set[str], list[int]]:
            """Its IDs, and the number of each block's first entry."""
            text = net.run("audit export", "--node", name).stdout
            return set(re.findall(r"[0-9a-f]{8}-[0-9a-f-]{27}", text)), list(map(int, re.findall(r'"first":(\d+)', text)))

        early = serve(50)
        net.settle()
        net.stop("west.standby")
        latest = serve(750)[-20_000:]
        wait_for("west to drop the early entries", lambda: control or export("west")[0].isdisjoint(early))
        held, before = export("west")
        stage(held.issuperset(latest) and (control or held.isdisjoint(early)), "west has dropped only the early entries")
        net.start("west.standby")
        net.settle()
        if lacking := set(latest) - export("west.standby")[0]:
            yield f"west is covered, but its standby lacks {len(lacking)} of the latest {len(latest)} entries"
        if within(5, lambda: min(export("west")[1], default=0) > max(before)):
            yield "west has stored its whole trail again, to make room for entries that it had dropped"
