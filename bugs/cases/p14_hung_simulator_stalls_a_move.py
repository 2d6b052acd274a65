"""Changes are made without an outage (docs/operations.md).

The link simulator hangs, which costs Alice nothing, since the reserves are ample. She is moved from west to north, and
must be served again within 3 s.
"""

import signal
import time

from bugs.rig import LINKS, Background, Faults, bug, deploy, rekey, sites, stage, tally


@bug("P14", "open", "alice had no key for", seconds=30)
def moving_an_application(control: bool) -> Faults:
    with deploy(sites(100)) as net:
        alice, bob = net.caller("alice"), net.caller("bob")
        with Background(10, lambda: rekey(alice, bob)) as load:
            time.sleep(4)
            if not control:
                net[LINKS].signal(signal.SIGSTOP)
            stage(net.admin("move", "alice", "--node", "north").returncode != 2, "the move was refused")
            time.sleep(1)
        refused = [call.began for call in load.calls if call.outcome != "ok"]
        if refused and refused[-1] - refused[0] > 3:
            yield f"alice had no key for {refused[-1] - refused[0]:.0f} s: {tally(load.calls)}"
