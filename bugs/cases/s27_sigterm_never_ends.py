"""SIGTERM stops a node cleanly, however slow and busy its disk is."""

import random
import signal
import time

from bugs.rig import Background, Faults, bug, rekey, ring, up, within


@bug("S27", "fixed", seconds=25, programs=["cc"])
def a_slow_disk_that_is_never_idle() -> Faults:
    with up(ring(a=["alice"], b=[], c=["carol"], d=[]), shim=True) as net:
        alice, carol = net.caller("alice"), net.caller("carol")
        with Background(20, lambda: rekey(alice, carol, size=8 * random.randrange(16, 200))):
            net["c"].delay_syncs(700)
            time.sleep(3)
            net["c"].signal(signal.SIGTERM)
            if not within(20, lambda: not net["c"].is_alive()):
                yield "it still runs 20 s after SIGTERM"
