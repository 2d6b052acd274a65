"""A jump of the clock expires no acknowledged key, and a key that the peer sends again gets `relayed`."""

from bugs.rig import Faults, bug, diamond
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books


@bug("L910", "fixed", seconds=10)
def at_the_gateway(control: bool) -> Faults:
    with beside_a_peer(diamond(200, ["alice"], [foreign("zoe", "alice")])) as (net, peer):
        net.install_all()
        wait_for_books(net)
        keys = peer.relay(new_keys())
        net["east"].set_clock(0 if control else 3700)
        again = peer.send(keys)
        net["east"].set_clock(0)
        if (outcome := net.client("alice").collect("zoe", keys)) != "ok":
            yield f"a relayed key was sent again and got `{again}`, and then its slave got {outcome}"
