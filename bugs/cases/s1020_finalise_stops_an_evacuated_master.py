"""A master that was evacuated with `--stopped` is served without its old home (docs/operations.md), after `finalise` too.

CI has no release 0.3.0, so the network only starts with its formats. The control finalises before it evacuates.
"""

import json

from bugs.rig import Faults, bug, bundle, ring, stage


@bug("S1020", "open", "a new token gets catching_up", seconds=30)
def while_its_old_home_is_down(control: bool) -> Faults:
    with bundle(ring(west=["alice"], north=[], east=[], south=["bob"])) as net:
        network = json.loads((net.dir / "map.json").read_text())
        del network["formats"]
        (net.dir / "map.json").write_text(json.dumps(network))
        net.must("--offline", "sync")
        net.install_all()
        net.wait_for_clean_status()
        net.kill("west")

        def finalise() -> None:
            stage("has protocol 5" in net.admin("finalise", "--force").stdout, "the network is finalised")

        if control:
            finalise()
        net.must("evacuate", "west", "--to", "east", "--stopped")
        alice = net.caller("alice")
        alice.token = "before"
        alice.issue("bob")
        finalise()
        net.admin("move", "alice", "--node", "east", "--stopped")
        alice.token = "after"
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"after `finalise`, a new token gets {outcome}"
