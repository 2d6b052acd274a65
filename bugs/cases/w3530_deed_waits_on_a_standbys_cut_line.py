"""While the standby cannot reach the recorder, the active machine sends deeds itself (docs/recorders.md).

Both of west's disks take 85 ms to sync, and are lost just after a reply. A beat's answer could come first and hide the bug,
so this is tried several times. The control leaves the line between the standby and the recorder.
"""

from bugs.cases.l782_fire_at_a_site_with_a_standby import MESH
from bugs.cases.s608_dead_former_recorder import recorder_of
from bugs.rig import Faults, Net, Shape, bug, bundle, links, paced
from bugs.rig.lines import Lines

SHAPE = Shape({"west": ["alice"], "east": ["bob"], "north": (), "south": (), "fifth": ()}, links(MESH, 300), ["west"])


def loses_a_token(net: Net, lines: Lines, name: str, is_cut: bool) -> bool:
    net.settle()
    active, standby = site = sorted(net.machines_of("west"), key=lambda it: not net[it].is_active())
    alice = net.client("alice", active)
    for sync_ms in 0, 85:
        for machine in site:
            net[machine].delay_syncs(sync_ms)
        for at in paced(4, 2):
            alice.token = f"{name}-{sync_ms}-{at}"
            alice.issue("bob")

    line = lines.lines[frozenset((standby, recorder_of(net, active)))]
    line.is_cut, alice.token = is_cut, name
    keys = alice.issue("bob")
    net.kill(*site)

    for machine in site:
        net[machine].wipe()
    line.is_cut = False
    net.start(*site)
    return alice.issue("bob") != keys


@bug("W3530", "fixed", seconds=50)
def slow_disks_are_then_lost(control: bool) -> Faults:
    with bundle(SHAPE) as net:
        net.env, lines = Net(shim=True).env, Lines(net)
        net.install_all()
        net.wait_for_clean_status()
        if any(loses_a_token(net, lines, f"try{it}", not control) for it in range(6)):
            yield "the retry got other keys"
