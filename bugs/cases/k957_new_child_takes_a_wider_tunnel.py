"""A tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md#the-firewall)."""

import time

from bugs.cases.k947_ipsec_traffic_takes_a_wider_tunnel import WATCH
from bugs.rig import Faults, bug, diamond, must, up, wait_for
from bugs.rig.tunnels import Site


def write_settings(site: Site, has_lab: bool) -> None:
    """The plant is a second tunnel between the two hosts. Its lab lies inside the office's subnet."""
    subnets = ["10.1.0.0/16", "10.2.7.0/24"]
    lab = f'children.lab = {{ local_ts = ["{subnets[site.here - 1]}"], remote_ts = ["{subnets[site.there - 1]}"] }}'
    plant = site.ipsec().replace('"site', '"plant').replace('"10.', '"10.1') + lab * has_lab
    connect = 'connect = "127.0.0.1:7402"' * (site.name == "west")
    site.write_settings(f'{site.ipsec()}[[tunnel]]\nname = "plant"\npeer = "{site.peer}"\n{connect}{plant}', interval_s=4)


@bug("K957", "fixed", seconds=25, root=True, programs=["swanctl", "nft", "ip", "ping"])
def until_both_ends_have_it(control: bool) -> Faults:
    """West's file gets the lab after the plant has a key, and east's never does. In the control it has it from the start."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        must(east.run("nft", WATCH))
        for site in west, east:
            must(site.run("ip", "address", "add", f"10.1{site.here}.0.1/32", "dev", "lo"))
            site.start_strongswan()
            write_settings(site, has_lab=control and site is west)
            site.start_agent()
        wait_for("the tunnels", lambda: west.metric("keyed") == 2 and west.reaches_far_end())
        time.sleep(1.5)
        write_settings(west, has_lab=True)
        west.end("agent")
        west.start_agent()
        time.sleep(10)
        west.run("ping", "-c5", "-i0.05", "-W0.3", "-I", "10.1.0.1", "10.2.7.1")
        print(net.log("west-agent"), net.log("east-agent"))
        if count := east.count("seen"):
            yield f"{count} of 5 packets for the lab went by another tunnel, 10 s after the restart"
