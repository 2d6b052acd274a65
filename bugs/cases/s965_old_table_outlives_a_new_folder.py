"""After a change of its file or its certificate, an agent needs only a restart (docs/tunnels.md)."""

import re
import shutil
import time

from bugs.cases.s646_old_table_blocks_a_renamed_agent import PROGRAMS
from bugs.rig import Faults, bug, diamond, scratch, up, wait_for, within
from bugs.rig.tunnels import Site


@bug("S965", "fixed", seconds=30, root=True, programs=PROGRAMS)
def that_comes_with_another_identity(control: bool) -> Faults:
    """West's agent becomes Anna, and its folder is replaced at the same path. The control edits the file in place."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            site.start_wireguard(site.wireguards_file())
            site.write_settings(site.wireguard(), interval_s=2, max_age_s=10)
            site.start_agent()
        wait_for("the tunnel", lambda: west.metric("keyed") and west.reaches_far_end())
        west.app = east.peer = "anna"
        net.must("enrol", "anna", "--node", "west")
        for site in east, west:
            site.end("agent")
            if site is west and not control:
                shutil.copytree(site.folder.rename(scratch() / "earlier"), site.folder)
            site.write_settings(site.wireguard(), interval_s=2, max_age_s=10)
            site.start_agent()
        time.sleep(12)
        if not within(8, west.reaches_far_end):
            tables = re.findall(r"keybraid_\w+", west.run("nft", "list tables").stdout)
            yield f"the tunnel passes nothing from 12 to 20 s after the restart, and west has the tables {tables}"
