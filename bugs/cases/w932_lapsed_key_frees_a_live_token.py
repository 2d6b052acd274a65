"""A retry gets the same keys for as long as they last, at a recovery node too (docs/recovery.md).

West raises its lifetime while the slave's node is down, and is then lost. In the control the slave's node hears of the rise.
"""

import signal
import time

from bugs.rig import Faults, Shape, bug, bundle, links, stage, wait_for
from bugs.rig.machine import set_table

SHAPE = Shape(
    {"west": [{"name": "alice", "recovery": "east"}], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east north-south east-hill hill-south vale-north vale-hill", 100),
)
FIRST_LIFETIME_S = 20
# A slave's node keeps a key for ten minutes more, and then waits 30 s for the master's node.
LAPSES_AFTER_S = FIRST_LIFETIME_S + 600 + 30


@bug("W932", "open", "the retry got a second key", seconds=720)
def after_a_rise_that_was_missed(control: bool) -> Faults:
    with bundle(SHAPE) as net:
        for settings in net.dir.glob("nodes/*/node.toml"):
            set_table(settings, "limits", key_lifetime_s=FIRST_LIFETIME_S)
        net.install_all()
        net.wait_for_clean_status()
        time.sleep(3)
        home, away = net.client("alice", "west"), net.client("alice", "east")
        home.token = away.token = "the call"
        first = home.issue("bob")
        time.sleep(1)
        if not control:
            net.kill("south")
        net["west"].set("limits", key_lifetime_s=3600)
        net.signal(signal.SIGHUP, "west")
        time.sleep(3)
        net.kill("west")
        if not control:
            net.start("south")
        wait_for("the recovery", lambda: "recovered" in net["east"].alarms())
        stage(away.issue("bob") == first, "an early retry gets the same key")
        time.sleep(LAPSES_AFTER_S + 10)
        later = away.insist("bob", "enc_keys", seconds=10).keys
        net.start("west")
        net.settle("west")
        stage(net.client("bob").collect("alice", first) == "ok", "the first key has not expired")
        if later and later != first:
            yield "the retry got a second key, while the first could still be collected"
