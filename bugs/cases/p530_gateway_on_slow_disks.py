"""A disk that is quick enough for a node must be quick enough for its gateway."""

from bugs.rig import Faults, Net, bug, diamond, must, now, stage
from bugs.rig.net import BASE_PORT

SYNC_MS = 60


def bundle(net: Net, own: str, foreign: str) -> str:
    """Returns an address for its gateway."""
    net.file.write_text(diamond(200, [own], [{"name": foreign, "behind": "abroad", "peers": [own]}]).text(net.new_host))
    must(net.run("bundle", net.file, "--base-port", BASE_PORT, "--link-hosts", net.new_host()))
    host, _ = net.add("east", net.dir / "nodes/east").address()
    return f"{host}:9020"


@bug("P530", "open", "no first call was served in time", seconds=15)
def a_master_with_tokens(control: bool) -> Faults:
    """East is the gateway of each network."""
    with Net(shim=True) as ours, Net(shim=True) as theirs:
        theirs.hosts = ours.hosts
        addresses = [bundle(ours, "alice", "zoe"), bundle(theirs, "zoe", "alice")]
        for net, peer, (own, far) in (ours, theirs, addresses), (theirs, ours, addresses[::-1]):
            (net.dir / "nodes/east/gateway.toml").write_text(
                f"[[peer]]\nname = 'abroad'\nlisten = '{own}'\nown_url = 'https://{own}'\n"
                f"urls = ['https://{far}']\nca = '{peer.dir / 'ca.pem'}'\nmachines = ['east']\n"
            )
            net.install_all()
        alice = ours.client("alice")
        stage(alice.insist("zoe", "enc_keys", seconds=90).status == 200, "no key crossed on quick disks")
        for machine in [*ours.machines.values(), *theirs.machines.values()]:
            machine.delay_syncs(0 if control else SYNC_MS)
        outcomes = set()
        for token in range(5):
            alice.token, asked = token, now()
            outcome = alice.call("zoe", "enc_keys").outcome
            outcomes.add(outcome if now() - asked < 0.2 else "late")
        if "ok" not in outcomes:
            yield f"no first call was served in time: {sorted(outcomes)}"
