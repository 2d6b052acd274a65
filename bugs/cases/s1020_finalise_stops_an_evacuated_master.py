"""A master that was evacuated with `--stopped` is served without its old home (docs/operations.md), after `finalise` too.

CI has no release 0.3.0, so the network only starts with its formats. The control finalises before it evacuates.
"""

import json
import re

from bugs.rig import Client, Faults, Net, bug, bundle, ring, stage, wait_for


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
            stage("The network has protocol" in net.admin("finalise", "--force").stdout, "the network is finalised")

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


def has_recorder(net: Net, node: str) -> bool:
    report = Client("operator", net[node].address(), net.identity("operator")).ask("GET", "/admin/v1/status").body
    return report["status"]["machine"]["recorder"] is not None


def ring_where_east_needs_no_west() -> Net:
    """East would only relay if it lost its disk and its recorder together."""
    net = bundle(ring(west=["alice"], north=[], east=[], south=["bob"]))
    settings = net.dir / "nodes/east/node.toml"
    settings.write_text(re.sub(r"(?m)^witnesses = [^]]*]", 'witnesses = ["north", "south"]', settings.read_text()))
    net.install_all()
    net.wait_for_clean_status()
    return net


def lose_west_and_the_disk_of_east(net: Net) -> str:
    """Returns what `--stopped` then prints."""
    net.kill("west", "east")
    net["east"].wipe()
    net.start("east")
    net.settle("east")
    return net.admin("move", "alice", "--node", "east", "--stopped").stdout


@bug("S1020", "fixed", seconds=20)
def after_an_orderly_move_and_a_lost_disk() -> Faults:
    with ring_where_east_needs_no_west() as net:
        alice = net.caller("alice")
        alice.token = "old"
        first = alice.issue("bob")
        net.must("evacuate", "west", "--to", "east")
        lose_west_and_the_disk_of_east(net)
        alice.token = "new"
        if (outcome := alice.insist("bob", "enc_keys", seconds=30).outcome) != "ok":
            yield f"after `--stopped`, a new token gets {outcome}"
        alice.token = "old"
        if (retry := alice.insist("bob", "enc_keys", {}, seconds=10)).keys != first:
            yield f"a retry from before the move gets {'other keys' if retry.keys else retry.outcome}"


@bug("S2272", "open", "in doubt, a token gets catching_up", seconds=30)
def from_a_node_that_has_let_its_recorder_go() -> Faults:
    """Nothing that runs can say that west had no token (W786). The command says so."""
    with ring_where_east_needs_no_west() as net:
        net.must("evacuate", "west", "--to", "east")
        wait_for("west to let its recorder go", lambda: not has_recorder(net, "west"))
        if '"west" had no recorder' not in lose_west_and_the_disk_of_east(net):
            yield "`--stopped` does not say that tokens wait"
        alice = net.caller("alice")
        if (outcome := alice.insist("bob", "enc_keys", seconds=30).outcome) != "ok":
            yield f"a call with no token gets {outcome}"
        alice.token = "new"
        if (outcome := alice.insist("bob", "enc_keys", seconds=2).outcome) != "ok":
            yield f"while west is in doubt, a token gets {outcome}"
        net.admin("retire-node", "west", "--force")
        if (outcome := alice.insist("bob", "enc_keys", seconds=30).outcome) != "ok":
            yield f"after `retire-node`, a new token gets {outcome}"
