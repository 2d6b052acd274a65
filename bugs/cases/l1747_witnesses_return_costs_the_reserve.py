"""What a link discards is counted (docs/devices.md#a-full-link)."""

import time

from bugs.rig import (
    Devices,
    Faults,
    Link,
    Shape,
    bug,
    bundle,
    links,
    paced,
    rekey,
    stage,
    wait_for,
)
from bugs.rig.machine import set_table


@bug("L1747", "open", "uncounted", seconds=50)
def after_it_was_locked(control: bool) -> Faults:
    """In the control the witnesses run throughout. The reserve holds 250 kB."""
    devices = Devices(20)
    devices.stored = 30_000
    edges = [Link("west", "east", 20, devices), *links("west-a west-b a-b b-c c-a", 20)]
    with bundle(Shape({"west": ["alice"], "east": ["bob"]}, edges)) as net:
        for file in net.dir.glob("nodes/*/node.toml"):
            set_table(file, "limits", reserve_s=100)
        net.install_all()
        west, witnesses = net["west"], [] if control else ["a", "b", "c"]
        wait_for(
            "a full reserve",
            lambda: west.total('link_reserve_bytes{peer="east"}') > 240_000,
        )
        net.kill(*witnesses)
        alice, bob = net.client("alice"), net.client("bob")
        stage(
            "ok" in [rekey(alice, bob, size=8192) for _ in paced(2, 25)],
            "the pair is served",
        )
        net.start(*witnesses)
        time.sleep(10)
        metrics = west.metrics()
        names = (
            "intake_bytes_total",
            "sent_bytes_total",
            "unkept_bytes_total",
            "reserve_bytes",
            "working_bytes",
        )
        drawn, *known = (metrics[f'link_{name}{{peer="east"}}'] for name in names)
        if (gone := drawn - sum(known)) > 100_000:
            yield f"{gone:.0f} of {drawn:.0f} bytes went uncounted"
