"""When a child is added to the file, the others go on until both ends have it (docs/tunnels.md#what-holds)."""

import shutil
import time

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site

LAB = 'children.lab = { local_ts = ["10.11.0.0/16"], remote_ts = ["10.12.0.0/16"] }'


@bug("S966", "fixed", seconds=30, root=True, programs=PROGRAMS)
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


@bug("S966", "fixed", seconds=10, root=True, programs=PROGRAMS)
def the_first_key_brings_up_every_child_that_both_have() -> Faults:
    """The slave may keep a key once one child is up. The child that it lacks is tried first."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            must(site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo"))
            lab = f'children.lab = {{ local_ts = ["10.1{site.here}.0.0/16"], remote_ts = ["10.1{site.there}.0.0/16"] }}\n'
            annex = 'children.annex = { local_ts = ["10.1.0.0/16"], remote_ts = ["10.22.0.0/16"] }\n' * (site is west)
            site.start_strongswan()
            site.write_settings(site.ipsec().replace("children.net", f"{annex}{lab}children.net"))
            site.start_agent()
        ping = "ping", "-qc1", "-W0.3", "-I", "10.11.0.1", "10.12.0.1"
        if not within(30, lambda: west.reaches_far_end() and not west.run(*ping).returncode):
            yield "a child that both ends have passes nothing"
        print(net.log("west-agent"), net.log("east-agent"))
