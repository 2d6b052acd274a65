"""The record of who got a key outlives one lost disk (docs/storage.md#the-audit-trail), also after a restart."""

import time

from bugs.rig import Faults, Key, Net, bug, bundle, deploy, sites, stage, within
from bugs.rig.lines import Lines

COPIED_BY_S = 5


def outlives_its_disk(net: Net, node: str, event: str, key: Key) -> bool:
    """The disk is lost once the whole network has been well for some time."""

    def is_entered() -> bool:
        return any(
            entry["event"].startswith(event)
            for entry in net.trail("--id", key["key_ID"])
        )

    net.settle()
    stage(within(10, is_entered), "the node's own trail has the entry")
    time.sleep(COPIED_BY_S)
    net.kill(node)
    net[node].wipe()
    net.start(node)
    net.settle()
    return within(3, is_entered)


@bug("L1081", "fixed", seconds=40)
def after_a_blackout(control: bool) -> Faults:
    """Every node is killed right after a reply. The control waits first."""
    with deploy(sites(200)) as net:
        for _ in range(1 if control else 5):
            (key,) = net.caller("alice").issue("bob")
            time.sleep(COPIED_BY_S * control)
            net.kill(*net.nodes)
            net.start(*net.nodes)
            if not outlives_its_disk(net, "west", "issued", key):
                yield "no trail says that alice got her key"
                return


@bug("L1081", "fixed", seconds=30)
def after_a_cut(control: bool) -> Faults:
    """East delivers a key while it is cut off, and is restarted in order. The control does not restart it."""
    with bundle(sites(200)) as net:
        lines = Lines(net)
        net.install_all()
        (key,) = net.caller("alice").issue("bob")
        time.sleep(3)
        lines.set("east", is_cut=True)
        stage(
            net.caller("bob").collect("alice", [key]) == "ok",
            "east serves while it is cut off",
        )
        restarted = [] if control else ["east"]
        net.stop(*restarted)
        lines.set("east")
        net.start(*restarted)
        if not outlives_its_disk(net, "east", "delivered", key):
            yield "no trail says that bob got his key"
