"""A removal that no node has heard of is checked by `pull` as it is by `sync`.

In each control the other operator changes nothing, so that there is no race.
"""

from bugs.rig import Faults, bug, deploy, sites, stage, wait_for, within

REFUSED = 2


@bug("L47", "open", "acknowledged keys got 400", "no trail was kept", seconds=20)
def of_a_nodes_only_machine(control: bool) -> Faults:
    with deploy(sites(west=["alice", "carol"])) as net:
        keys = net.caller("alice").issue("carol", number=5)
        other = net.second_directory()
        net.must("--offline", "replace", "west")
        stage(net.admin("sync").returncode == REFUSED, "sync let the only copy go")
        if not control:
            net.must("cap", "bob", 9000, dir=other)
        if "leaves although" in net.admin("pull").stderr:
            net.admin("replace", "west")  # For a bundle that has its keys.
            net.install("west")
            net.settle()
            if not any(net.dir.glob("trail-*")):
                yield "no trail was kept"
        if (outcome := net.caller("carol").collect("alice", keys)) != "ok":
            yield f"acknowledged keys got {outcome}"


@bug("L47", "by-timing", "the site has stopped", seconds=20)
def of_the_standby_that_serves(control: bool) -> Faults:
    with deploy(sites(standbys=["west"])) as net:
        other = net.second_directory()
        net.must("--offline", "remove-standby", "west")
        if not control:
            net.must("cap", "bob", 9000, dir=other)
        net.kill("west")
        wait_for("a takeover", net["west.standby"].is_active)
        net.admin("pull")
        if not within(5, lambda: net.caller("alice").call("bob", "enc_keys").status == 200):
            yield "the site has stopped"
