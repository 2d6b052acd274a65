"""A master that was evacuated with `--stopped` is served without its old home (docs/operations.md), after `finalise` too.

CI has no release 0.3.0, so the network only starts with its formats. The control finalises before it evacuates.
"""

import json

from bugs.rig import Faults, bug, bundle, deploy, ring, stage


@bug("S1020", "fixed", seconds=30)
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
            stage("has protocol 6" in net.admin("finalise", "--force").stdout, "the network is finalised")

        if control:
            finalise()
        net.must("evacuate", "west", "--to", "east", "--stopped")
        alice = net.caller("alice")
        alice.token = "before"
        alice.issue("bob")
        finalise()
        alice.token = "after"
        if (outcome := alice.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"after `finalise`, a new token gets {outcome}"


@bug("S1020", "fixed", seconds=20)
def after_an_orderly_move_and_a_lost_disk() -> Faults:
    with deploy(ring(west=["alice"], north=[], east=[], south=["bob"])) as net:
        net.must("evacuate", "west", "--to", "east")
        net.kill("west", "east")
        net["east"].wipe()
        net.start("east")
        net.settle("east")
        net.admin("move", "alice", "--node", "east", "--stopped")
        alice = net.caller("alice")
        alice.token = "new"
        if (outcome := alice.insist("bob", "enc_keys", seconds=30).outcome) != "ok":
            yield f"after `--stopped`, a new token gets {outcome}"
