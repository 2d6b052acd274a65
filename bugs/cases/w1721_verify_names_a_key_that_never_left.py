"""`verify` names a clash only if an ID went to two pairs (docs/storage.md#verify)."""

import time

from bugs.rig import Faults, bug, bundle, diamond, rekey, stage
from bugs.rig.client import key_path
from bugs.rig.lines import Lines

SITE = "west", "west.standby"
TAKEOVERS = 4


@bug("W1721", "by-timing", "verify names a clash", seconds=40)
def after_a_takeover_in_mid_call(control: bool) -> Faults:
    """East is far, and the active machine is cut off. In the control Alice does not call it then."""
    with bundle(diamond(200, ["alice", "carol"], standbys=["west"])) as net:
        lines = Lines(net)
        net.install_all()
        net.wait_for_clean_status()
        for _ in range(TAKEOVERS):
            lines.set("east", round_trip_s=0.06)
            active, heir = SITE if net["west"].is_active() else SITE[::-1]
            alice, carol = net.client("alice", active), net.client("carol", active)
            bob = net.client("bob")
            for _ in range(15):
                rekey(carol, bob)
                rekey(alice, bob)
            carol = net.client("carol", heir)
            carol.connect()
            time.sleep(2)
            lines.set(active, round_trip_s=2)
            if not control:
                alice.send("POST", key_path("bob", "enc_keys"))
            carol.issue("bob")
            stage(control or alice.read().status != 200, "Alice got a key")
            lines.set(active, is_cut=True)
            time.sleep(1.2)
            lines.set(active)
            time.sleep(3)
            net.settle()
            if "IDs that went to two pairs" in net.run("audit verify").stdout:
                yield "verify names a clash, though only Carol got the key"
                return
