"""A tunnel that is taken out of the file is no longer guarded (docs/tunnels.md#what-holds)."""

from bugs.rig import Faults, bug, diamond, must, up, wait_for, within
from bugs.rig.tunnels import Site

PROGRAMS = ["swanctl", "wg", "wireguard-go", "nft", "ip", "ping"]
INTERVAL_S, MAX_AGE_S = 2, 6


@bug("S3041", "fixed", seconds=40, root=True, programs=PROGRAMS)
def from_ipsec_to_wireguard(control: bool) -> Faults:
    """Both files change from `ipsec` to `wireguard`. The control also unloads what is left in strongSwan."""
    with up(diamond()) as net:
        sites = west, east = Site.both(net)
        for site in sites:
            site.start_strongswan()
            site.write_settings(site.ipsec(), INTERVAL_S, MAX_AGE_S)
            site.start_agent()
        wait_for("the IPsec tunnel", lambda: west.metric("keyed") and east.metric("keyed") and west.reaches_far_end())
        for site in sites:
            site.end("agent")
            site.start_wireguard(site.wireguards_file())
            site.write_settings(site.wireguard(), INTERVAL_S, MAX_AGE_S)
            must(site.check())
            if control:
                site.load("")
            site.start_agent()
        wait_for("the old sessions to end", lambda: not any(it.swanctl("--list-sas").stdout for it in sites))
        wait_for("WireGuard's key", lambda: all(it.metric("keyed") for it in sites))
        if not within(10, west.reaches_far_end):
            print(west.run("ip", "route", "show", "table", "all").stdout, west.run("ip", "xfrm", "policy").stdout)
            left = west.swanctl("--list-pols").stdout.split()[:2]
            yield f"the WireGuard tunnel is keyed, and passes nothing. strongSwan still has {left}"
