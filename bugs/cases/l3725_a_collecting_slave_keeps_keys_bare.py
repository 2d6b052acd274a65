"""A node wraps a bare key as link key allows (docs/keepers.md#older-keys). In the control the moved slave is idle."""

from bugs.rig import Faults, Shape, bug, deploy, links, paced, stage

MESH = "east-north east-south north-south north-a south-b a-c b-c"
APPS = {"east": ["alice", "bob"], "north": (), "south": (), "a": (), "b": (), "c": ()}
SHAPE = Shape(APPS, links(MESH, 300), ["east"])


@bug("L3725", "open", "last key is lost", seconds=40)
def both_disks_are_then_lost(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        site, bob = net.machines_of("east"), net.caller("bob", "c")
        net.kill("north", "south")
        *backlog, last = net.caller("alice").issue("bob", number=100)
        stage(net.admin("move", "bob", "--node", "c").returncode != 2, "the move is refused")
        if not control:
            # His first call must reach east before it can wrap.
            stage(bob.collect("alice", backlog[:1], seconds=2) != "ok", "a key came with no link")
        net.start("north", "south")
        for _, key in zip(paced(4, 20), backlog, strict=False):
            if not control:
                bob.collect("alice", [key], seconds=2)

        net.kill(*site)
        for machine in site:
            net[machine].wipe()
        net.start(*site)
        net.settle()
        net.must("sync")
        if (outcome := bob.collect("alice", [last])) != "ok":
            yield f"the last key is lost: {outcome}"
