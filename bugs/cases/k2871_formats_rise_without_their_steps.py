"""No key reaches a slave under two IDs, whichever command raises the formats (docs/gateways.md).

With release 0.4.0 on the path as `keybraid-0.4.0`, that runs `finalise`. CI has none, so there `sync` signs what it would.
"""

import json
import shutil
import time

from bugs.rig import KEYBRAID, Faults, Net, bug, diamond, ids, run, stage
from bugs.rig.foreign import (
    ZOE,
    addresses,
    foreign,
    name_the_peer,
    wait_for_books,
    write_bundles,
)

OLD = shutil.which("keybraid-0.4.0")


def set_formats(net: Net, protocol: int, store: int) -> None:
    network = json.loads((net.dir / "map.json").read_text())
    (net.dir / "map.json").write_text(json.dumps(network | {"formats": {"protocol": protocol, "store": store}}))


@bug("K2871", "open", "the same bytes under a second ID", seconds=25)
def at_a_gateway(control: bool) -> Faults:
    """The control runs this release's `finalise`."""
    with Net() as ours, Net() as theirs:
        theirs.hosts = ours.hosts
        if OLD:
            ours.file.write_text(diamond(200, ["alice"], [ZOE]).text(ours.new_host))
            run(OLD, "bundle", ours.file, "--dir", ours.dir, "--base-port", 10_000, "--link-hosts", ours.new_host())
        else:
            write_bundles(ours, diamond(200, ["alice"], [ZOE]))
            set_formats(ours, 5, 6)
            ours.must("--offline", "sync")
        write_bundles(theirs, diamond(200, ["zoe"], [foreign("alice", "zoe")]))
        ends = [(ours, addresses(ours)), (theirs, addresses(theirs))]
        for (net, own), (peer, far) in ends, ends[::-1]:
            settings = f"urls = ['https://{far['east']}']\nca = '{peer.dir / 'ca.pem'}'\nmachines = ['east']\n"
            name_the_peer(net, own, settings + "version_4_ids = true\n" * (net is ours))
            net.install_all()
        wait_for_books(ours)
        alice, zoe = ours.caller("alice"), theirs.caller("zoe")
        alice.token = "one"
        first = alice.insist("zoe", "enc_keys", seconds=60).keys
        stage(first and zoe.collect("alice", first) == "ok", "Zoe has the key")

        if control or OLD:
            run(KEYBRAID if control else OLD, "admin", "--dir", ours.dir, "finalise")
        else:
            set_formats(ours, 6, 7)
            ours.admin("sync")
        time.sleep(1)
        again = alice.issue("zoe")
        if again != first and (reply := zoe.insist("alice", "dec_keys", ids(again), 5)).keys:
            stage(reply.keys[0]["key"] == first[0]["key"], "the retry gets the same key")
            yield f"Zoe got the same bytes under a second ID: {first[0]['key_ID']}, {again[0]['key_ID']}, marked {reply.marks}"
