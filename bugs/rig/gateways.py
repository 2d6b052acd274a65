"""Two networks, of alice and of zoe. Each application is at `west`, and each gateway at `east`."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from bugs.case import stage
from bugs.rig.net import BASE_PORT, Net
from bugs.rig.shapes import diamond
from bugs.rig.tools import must


def bundle(net: Net, own: str, foreign: str, standbys: Sequence[str] = ()) -> str:
    """Returns an address for its gateway."""
    shape = diamond(200, [own], [{"name": foreign, "behind": "abroad", "peers": [own]}], standbys)
    net.file.write_text(shape.text(net.new_host))
    must(net.run("bundle", net.file, "--base-port", BASE_PORT, "--link-hosts", net.new_host()))
    host, _ = net.add("east", net.dir / "nodes/east").address()
    return f"{host}:9020"


@contextmanager
def joined(our_standbys: Sequence[str] = ()) -> Iterator[tuple[Net, Net]]:
    with Net(shim=True) as ours, Net(shim=True) as theirs:
        theirs.hosts = ours.hosts
        addresses = [bundle(ours, "alice", "zoe", our_standbys), bundle(theirs, "zoe", "alice")]
        for net, peer, (own, far) in (ours, theirs, addresses), (theirs, ours, addresses[::-1]):
            (net.dir / "nodes/east/gateway.toml").write_text(
                f"[[peer]]\nname = 'abroad'\nlisten = '{own}'\nown_url = 'https://{own}'\n"
                f"urls = ['https://{far}']\nca = '{peer.dir / 'ca.pem'}'\nmachines = ['east']\n"
            )
            net.install_all()
        stage(ours.client("alice").insist("zoe", "enc_keys", seconds=60).status == 200, "no key crossed")
        yield ours, theirs
