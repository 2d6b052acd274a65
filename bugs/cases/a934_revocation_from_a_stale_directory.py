"""`revoke` works before `pull`, under approvals and during a race (docs/approvals.md, docs/operations.md).

Carol's name is revoked, and then enrolled again. An operator who has missed that revokes her, and runs `pull` as the command
asks. In the control `pull` comes first.
"""

from pathlib import Path

from bugs.rig import Client, Faults, Net, bug, deploy, must, ring, stage
from bugs.rig.operators import Operators, request


def race(net: Net, *change: object) -> Path:
    """A change in `net.dir` reaches only west, and loses to this one. Returns the winner's directory."""
    second, rest = net.second_directory(), [name for name in net.nodes if name != "west"]
    net.stop(*rest)
    stage(net.admin("cap", "bob", 100_000).returncode == 1, "the first operator's change was not saved")
    net.stop("west")
    net.start(*rest)
    net.settle(*rest)
    stage(net.admin(*change, dir=second).returncode == 1, "the second operator's change was not saved")
    net.start("west")
    net.settle()
    return second


def revoke(net: Net, directory: Path, carol: Client, control: bool) -> Faults:
    stage(carol.insist("bob", "enc_keys").outcome == "ok", "the new carol is served")
    if control:
        net.must("pull", dir=directory)
    revoked = net.admin("revoke", "carol", dir=directory)
    net.must("pull", dir=directory)
    net.must("sync", dir=directory)
    if revoked.returncode != 2 and carol.insist("bob", "enc_keys").status != 401:
        yield f"revoke said {revoked.stdout.strip()!r}, pull and sync exited with 0, and carol still gets keys"


@bug("A934", "fixed", seconds=15)
def under_approvals(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob", "carol"], north=[])) as net:
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin()
        must(operators.admin("olga", "revoke", "carol"))
        must(operators.change("cap", "bob", 100_000))
        must(operators.admin("rui", "pull"))
        must(operators.change("enrol", "carol", "--node", "east"))
        made = request("carol", "--role", "application", "--key", operators.keys / "new.key")
        must(operators.change("sign", made, "--role", "application", "--out", operators.keys / "new.pem"))
        yield from revoke(net, operators.dirs["rui"], operators.caller("carol", "east", "new"), control)


@bug("A934", "fixed", seconds=20)
def during_a_race(control: bool) -> Faults:
    with deploy(ring(west=["alice"], north=[], east=["bob", "carol"], south=[])) as net:
        net.must("revoke", "carol")
        apps = race(net, "enrol", "carol", "--node", "east") / "apps"
        yield from revoke(net, net.dir, net.caller("carol", "east", net.tls(apps / "carol.pem", apps / "carol.key")), control)


@bug("A934", "fixed", seconds=15)
def while_the_enrolments_holder_is_down(control: bool) -> Faults:
    """No machine that answers shows that the directory has missed anything."""
    with deploy(ring(west=["alice"], north=[], east=["bob", "carol"], south=[])) as net:
        net.must("revoke", "carol")
        second, rest = net.second_directory(), ("west", "north", "south")
        net.stop(*rest)
        stage(net.admin("enrol", "carol", "--node", "east").returncode == 1, "the enrolment was not saved")
        net.stop(*[] if control else ["east"])
        net.start(*rest)
        net.settle(*rest)
        net.admin("pull", dir=second)
        stage(net.admin("revoke", "carol", dir=second).returncode != 2, "the revocation was refused")
        net.start(*[] if control else ["east"])
        net.settle()
        net.must("pull", dir=second)
        if net.caller("carol").insist("bob", "enc_keys").status != 401:
            yield "pull exited with 0, and carol still gets keys"
