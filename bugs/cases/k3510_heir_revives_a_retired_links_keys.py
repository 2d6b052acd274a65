"""After `retire-link`, no key that crossed the link is issued, also by a standby that takes over at that moment.

East is down, so it does not hear of the erasure. Alice has a cap, so even her refused call makes a commit. The active
machine is killed after that. Nothing shows whether its next tick came first, so this is tried several times. In the
control it is killed a second later.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, deploy, diamond, now, paced, rekey, stage, wait_for

SHAPE = diamond(200, west=[{"name": "alice", "max_bits_per_s": 1_000_000}], standbys=["west"])


def keys_over_the_retired_link(killed_after_s: float) -> int:
    with deploy(SHAPE) as net, ThreadPoolExecutor() as beside:
        active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
        alice, bob = net.client("alice", active), net.client("bob")
        for _ in paced(100, 3):
            rekey(alice, bob)
        time.sleep(2)
        net.kill("east")
        wait_for("a refusal", lambda: alice.call("bob", "enc_keys").outcome == "peer_unreachable")
        stage(net[active].is_active() and net[standby].total("covered"), "the roles stay as they are")

        retiring, until = beside.submit(net.admin, "retire-link", "west", "north"), now() + 30
        while "edition 2 is in force" not in net[active].log.read_text():
            stage(now() < until, "the active machine takes the edition")
            time.sleep(0.001)
        alice.call("bob", "enc_keys")
        time.sleep(killed_after_s)
        net.kill(active)

        net.start("east")
        retiring.result()
        net.start(active)
        net.settle()
        net.must("sync")
        keys = net.client("alice", standby).issue("bob", number=20)
        stage(bob.collect("alice", keys) == "ok", "bob collects them")
        names = {key["key_ID"] for key in keys}
        entries = [it for it in net.trail() if it["event"] == "issued" and it["id"] in names]
        stage(len(entries) == len(keys), "the trail has them")
        return sum(["west", "north", "east"] in it["paths"] for it in entries)


@bug("K3510", "fixed", seconds=60)
def killed_as_the_link_is_retired(control: bool) -> Faults:
    for _ in range(1 if control else 8):
        if crossed := keys_over_the_retired_link(1 if control else 0.005):
            yield f"{crossed} keys that were issued after `sync` had crossed the retired link"
            return
