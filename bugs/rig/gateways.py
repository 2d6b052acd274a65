"""Two networks. The gateway of each is `east`."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from bugs.case import stage
from bugs.rig.foreign import ZOE, addresses, foreign, name_the_peer, write_bundles
from bugs.rig.net import Net
from bugs.rig.shapes import Shape, diamond


@contextmanager
def two_networks(
    our_shape: Shape, their_shape: Shape, their_gateways: Sequence[str] = ("east",)
) -> Iterator[tuple[Net, Net]]:
    with Net(shim=True) as ours, Net(shim=True) as theirs:
        theirs.hosts = ours.hosts
        write_bundles(ours, our_shape)
        write_bundles(theirs, their_shape)
        abroad = {name: at for node in their_gateways for name, at in addresses(theirs, node).items()}
        ends = [(ours, addresses(ours)), (theirs, abroad)]
        for (net, own), (peer, far) in ends, ends[::-1]:
            urls = [f"https://{address}" for address in far.values()]
            name_the_peer(net, own, f"urls = {urls}\nca = '{peer.dir / 'ca.pem'}'\nmachines = {list(far)}\n")
            net.install_all()
        yield ours, theirs


@contextmanager
def joined(our_standbys: Sequence[str] = ()) -> Iterator[tuple[Net, Net]]:
    """Alice is at our `west`, and Zoe at theirs."""
    shapes = (diamond(200, ["alice"], [ZOE], our_standbys), diamond(200, ["zoe"], [foreign("alice", "zoe")]))
    with two_networks(*shapes) as (ours, theirs):
        stage(ours.client("alice").insist("zoe", "enc_keys", seconds=60).status == 200, "no key crossed")
        yield ours, theirs
