"""Mixed releases can run for as long as you like, and the standbys are upgraded first (docs/runbooks.md).

It is staged only if KEYBRAID_0_3_0 names that release's program. The peer calls the gateway's standby, which is upgraded.
In the control it only restarts.
"""

import os
from pathlib import Path
from unittest.mock import patch

from bugs.rig import KEYBRAID, Faults, bug, diamond, stage, within
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books

PATIENCE_S, STANDBY = 8, "east.standby"


@bug("S954", "by-timing", "relayed no new key", seconds=25)
def beside_a_partner_of_0_3_0(control: bool) -> Faults:
    earlier = Path(os.environ.get("KEYBRAID_0_3_0", ""))
    stage(earlier.is_file(), "KEYBRAID_0_3_0 names no program")
    shape = diamond(200, ["alice"], [foreign("zoe", "alice")], ["east"])
    with patch("bugs.rig.net.KEYBRAID", earlier), beside_a_peer(shape) as (net, peer):

        def relays() -> bool:
            return within(PATIENCE_S, lambda: peer.send(new_keys(), at=STANDBY) == "relayed")

        net.install_all()
        wait_for_books(net)
        stage(relays(), "the standby relays keys before its upgrade")
        net.stop(STANDBY)
        if not control:
            net[STANDBY].command[0] = str(KEYBRAID)
        net.start(STANDBY)
        net.settle()
        net.wait_for_clean_status()
        stage(net["east"].is_active(), "the first machine is active")
        if not relays():
            yield f"the status is clean, and the upgraded standby relayed no new key in {PATIENCE_S} s"
