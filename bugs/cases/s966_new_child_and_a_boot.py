"""When a child is added to the file, the others go on until both ends have it (docs/tunnels.md#what-holds)."""

import shutil
import time

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site

LAB = 'children.lab = { local_ts = ["10.11.0.0/16"], remote_ts = ["10.12.0.0/16"] }'


@bug("S966", "open", "the first child passes nothing", seconds=30, root=True, programs=PROGRAMS)
def before_the_other_end_has_it(control: bool) -> Faults:
    """West's agent and strongSwan start afresh, as at a boot, with a second child. The control adds none."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(west.run("ip", "address", "add", "10.11.0.1/32", "dev", "lo"))
        for site in west, east:
            site.start_strongswan()
            site.write_settings(site.ipsec())
            site.start_agent()
        wait_for("the tunnel", lambda: west.metric("keyed") and east.metric("keyed") and west.reaches_far_end())
        time.sleep(1.5)
        west.write_settings(west.ipsec() + ("" if control else LAB))
        west.end("agent")
        west.end("charon")
        shutil.rmtree("/run/west-agent")
        west.start_strongswan()
        west.start_agent()
        time.sleep(5)
        if not within(15, lambda: west.metric("keyed") and west.reaches_far_end()):
            yield "the first child passes nothing under a key for 20 s"
        print(net.log("west-agent"), net.log("east-agent"))
