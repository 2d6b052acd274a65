"""At the end of its keys' lifetime, a retry gets `catching_up` for only a few seconds, although a keeper is down.

In the control the keeper runs.
"""

import time

from bugs.rig import Faults, bug, deploy, diamond, now, stage, wait_for, within

LIFETIME, AGE, FEW_SECONDS = 25, 18, 10


@bug("P4162", "open", "still gets catching_up", seconds=50)
def after_a_restart(control: bool) -> Faults:
    with deploy(diamond(200, west=("alice", "carol"))) as net:
        net.set_limits(*net.nodes, key_lifetime_s=LIFETIME)
        alice = net.caller("alice")
        alice.token = "token"
        keys = alice.issue("carol")
        began = now()
        if not control:
            net.stop("north")
        time.sleep(max(0, began + AGE - now()))
        net.stop("west")
        net.start("west")
        stage(alice.issue("carol") == keys, "the key ended before its node was back")
        wait_for("the key's end", lambda: now() > began + LIFETIME and alice.call("carol", "enc_keys").keys != keys)
        if not within(FEW_SECONDS, lambda: alice.call("carol", "enc_keys").status == 200):
            yield f"after {FEW_SECONDS} s the retry still gets {alice.call('carol', 'enc_keys').outcome}"
