"""Other sessions may reach the subnets in `ipsec.except` outside the tunnel (docs/tunnels.md#strongswan)."""

import time

from bugs.rig import Faults, bug, diamond, must, up, wait_for
from bugs.rig.tunnels import Site

OTHER = """
    service {{
        remote_addrs = 192.0.2.{there}
        local {{
            auth = psk
            id = service{here}.example
        }}
        remote {{
            auth = psk
            id = service{there}.example
        }}
        children {{
            service {{
                local_ts = 10.{here}.0.0/24
                remote_ts = 10.{there}.0.0/24
            }}
        }}
    }}"""


@bug("S943", "fixed", seconds=15, root=True, programs=["swanctl", "nft", "ip", "ping"])
def the_tunnel_has_no_key(control: bool) -> Faults:
    """An ordinary session leads to an excepted subnet. In the control the far agent runs, so the tunnel has a key."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            site.start_strongswan(OTHER.format(here=site.here, there=site.there))
            site.write_settings(f'{site.ipsec()}except = ["10.{site.there}.0.0/24"]')
        must(west.swanctl("--initiate", "--child", "service"))
        wait_for("the other session", west.reaches_far_end)

        west.start_agent()
        if control:
            east.start_agent()
            wait_for("a key", lambda: west.metric("keyed") and east.metric("keyed"))
        time.sleep(3)
        if not any(west.reaches_far_end() for _ in range(5)):
            is_up = "INSTALLED" in west.swanctl("--list-sas", "--ike", "service").stdout
            yield f"the other session {'passes nothing' if is_up else 'was ended'}"
