"""Each operator has a copy of the directory, and `sync` is always safe (docs/operations.md)."""

import json
import time
from collections import Counter

from bugs.rig import LINKS, Faults, bug, deploy, paced, sites


@bug("S19", "open", "never got the CA", "alice gets", seconds=35)
def changing_the_ca(control: bool) -> Faults:
    """One operator renews, except in the control. The other pulls, adds a CA and renews."""
    with deploy(sites(20)) as net:
        second = net.second_directory()
        if not control:
            net.must("renew")
        net.dir = second
        net.must("pull")
        net.must("add-ca")
        if net.admin("renew").returncode and net.admin("sync").returncode:
            yield "the link simulator never got the CA, and `sync` cannot mend that"
        alice = net.caller("alice")
        # Spends what the links had stored.
        for _ in range(200):
            if not alice.call("bob", "enc_keys", {"size": 8192}).keys:
                break
        time.sleep(8)
        seen = Counter(alice.call("bob", "enc_keys", {"size": 1024}).outcome for _ in paced(4, 10))
        if seen["ok"] < 30:
            yield f"at a tenth of the links' rate, alice gets {dict(seen)}"


@bug("S19", "open", "yields no key", "earlier certificate", seconds=22)
def a_stale_sync(control: bool) -> Faults:
    """One operator adds a link and renews. While the nodes are stopped, another who missed both runs `sync`."""
    with deploy(sites()) as net:
        second, certificate = net.second_directory(), net[LINKS].folder / "links.pem"
        net.must("add-link", "west", "east", "--kbps", 20)
        net.must("renew")
        renewed = certificate.read_text()
        net.stop(*net.nodes)
        if not control:
            net.admin("sync", dir=second)
        net.start(*net.nodes)
        time.sleep(3)
        net.must("thaw", "--discard")
        time.sleep(6)
        (link,) = (
            link for link in json.loads(net.status("--json").stdout)["links"] if link["ends"] == ["west", "east"]
        )
        if not link["pool_bytes"]:
            yield "the new link yields no key"
        if certificate.read_text() != renewed:
            yield "the simulator has gone back to its earlier certificate"
