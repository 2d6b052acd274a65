"""Keys cross through whichever of the peer's machines, in `urls`, serves the pair (docs/gateways.md)."""

from bugs.rig import Faults, Shape, bug, diamond, links, rekey, stage, within
from bugs.rig.foreign import ZOE, addresses, foreign, name_the_peer, write_bundles
from bugs.rig.net import Net
from bugs.rig.shapes import App


@bug("S1290", "fixed", seconds=35)
def although_the_next_url_serves_the_pair(control: bool) -> Faults:
    """The peer evacuates its gateway `east` to its gateway `north`. In the control, it then stops `east`."""
    far: dict[str, list[App]] = {"west": ["zoe"], "east": [foreign("alice", "zoe")], "north": []}
    with Net() as ours, Net() as theirs:
        theirs.hosts = ours.hosts
        write_bundles(ours, diamond(200, ["alice"], [ZOE]))
        write_bundles(theirs, Shape(far, links("west-north north-east west-south south-east north-south", 200)))
        ends = [(ours, addresses(ours)), (theirs, addresses(theirs) | addresses(theirs, "north"))]
        for (net, own), (peer, other) in ends, ends[::-1]:
            urls = [f"https://{address}" for address in other.values()]
            name_the_peer(net, own, f"urls = {urls}\nca = '{peer.dir / 'ca.pem'}'\nmachines = {list(other)}\n")
            net.install_all()
        alice, zoe = ours.client("alice"), theirs.client("zoe")
        stage(zoe.collect("alice", alice.issue("zoe")) == "ok", "a key crosses")
        theirs.must("evacuate", "east", "--to", "north")
        theirs.stop(*["east"] * control)
        if not within(20, lambda: rekey(alice, zoe) == "ok"):
            yield f"no key crossed for 20 s: {rekey(alice, zoe)}"
