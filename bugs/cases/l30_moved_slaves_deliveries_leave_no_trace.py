"""A delivery is in the audit trail, or after a crash is listed as in doubt (docs/storage.md).

Alice takes 10 keys. Bob is moved, and collects them at his new node, which is then killed and restarted. There are three
rounds. The control moves Bob first.
"""

import time

from bugs.rig import Faults, Shape, bug, links, paths, stage, up

HOMES = "harbour", "mill", "quay"


@bug("L30", "open", "left no trace", seconds=25)
def in_a_crash(control: bool) -> Faults:
    spurs = links(" ".join(f"{home}-north {home}-south" for home in HOMES), 30)
    apps: dict[str, list[str]] = {"west": ["alice"], "east": ["bob"]} | {home: [] for home in HOMES}
    with up(Shape(apps, paths(30, "north", "south") + spurs)) as net:
        time.sleep(3)
        for home in HOMES:
            if control:
                net.must("move", "bob", "--node", home)
            keys = net.client("alice").issue("bob", number=10)
            if not control:
                net.must("move", "bob", "--node", home)
            time.sleep(1)
            stage(net.client("bob").collect("alice", keys) == "ok", "bob did not get his keys")
            net.kill(home)
            net.start(home)
            time.sleep(3)
            verdict, lost = net.run("audit verify").stdout, 0
            for id in (key["key_ID"] for key in keys):
                events = {entry["event"] for entry in net.trail("--id", id)}
                lost += not events & {"delivered", "in-doubt"} and id[:25] not in verdict
            if lost:
                yield f"{lost} of 10 deliveries at {home} left no trace"
