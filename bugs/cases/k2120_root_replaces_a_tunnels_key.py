"""A tunnel passes traffic only under a key from the network (docs/tunnels.md)."""

from bugs.cases import k740_session_from_before_the_agent as ipsec
from bugs.cases.k948_rekey_hands_traffic_to_another_peer import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, run, up, wait_for, within
from bugs.rig.tunnels import Site, faults_of, public_key

LOADED_LATER = r"""
swan west --terminate --ike before >/dev/null
for site in west east; do
    mv "$site/swanctl.conf" "$site/before.conf"
    secrets >"$site/swanctl.conf" && load "$site"
    keybraid tunnel --check --config "$site.toml"
    start_agent "$site"
done
is_settled() { [[ $(metric 9101 keyed)$(metric 9102 keyed) == 11 ]] && ! swan east --list-conns | grep -E "^office@[0-9a-f]+:"; }
await is_settled
await passes
crash_agent west
crash_agent east
if ((!CONTROL)); then
    for site in west east; do mv "$site/before.conf" "$site/swanctl.conf" && load "$site"; done
    swan west --initiate --ike before --child net >/dev/null
fi
"""


@bug("K2120", "open", "under no key of the network's", seconds=15, root=True, programs=PROGRAMS)
def both_wireguard_peers_are_given_one_key_by_hand(control: bool) -> Faults:
    """In the control each gets its own."""
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            site.start_wireguard(site.wireguards_file())
            site.write_settings(site.wireguard())
            must(site.check())
            site.start_agent()
        wait_for("the tunnel", lambda: west.metric("keyed") and east.metric("keyed") and west.reaches_far_end())
        keys = [must(run("wg", "genpsk")).stdout for _ in range(2)]
        for site in west, east:
            site.end("agent")
        for site, key in zip((west, east), keys if control else keys[:1] * 2, strict=True):
            (site.folder / "psk").write_text(key)
            peer = "peer", public_key(site.there)
            place = "endpoint", f"192.0.2.{site.there}:51820", "allowed-ips", f"10.{site.there}.0.0/16"
            site.wg("set", *peer, "remove", *peer, "preshared-key", site.folder / "psk", *place)
        if within(7, west.reaches_far_end):
            yield "traffic passes under no key of the network's"


@bug("K2120", "open", "in a session with no PPK", seconds=15, root=True, programs=ipsec.PROGRAMS)
def another_connection_is_loaded_and_started_with_esp_in_user_space(control: bool) -> Faults:
    yield from faults_of(ipsec.SCRIPT + LOADED_LATER + ipsec.JUDGE, control)
