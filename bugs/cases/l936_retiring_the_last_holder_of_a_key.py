"""`retire-node` of a node that does not answer is refused if keys need its disk (docs/operations.md).

Alice, at west, gets keys for Bob, at east. West is stopped, and east then loses its disk, so only west's disk has them.
East restarts once more, which ends its alarm. In the control west is started again before it is retired.
"""

import json
import os
import signal

from bugs.cases.l781_retiring_a_stopped_site import SHAPE
from bugs.rig import Faults, Key, Net, bug, bundle, deploy, stage, wait_for


@bug("L936", "fixed", seconds=30)
def after_its_peer_lost_a_disk(control: bool) -> Faults:
    yield from retire_west(control, falls=False)


@bug("L936", "fixed", seconds=30, programs=["cc"])
def after_the_lifetime_has_fallen(control: bool) -> Faults:
    """The keys last a day, and later ones an hour. The command's clock is two hours on, and it alone dates the loss."""
    yield from retire_west(control, falls=True)


@bug("L936", "fixed", seconds=30, programs=["cc"])
def after_it_has_fallen_only_on_the_machines(control: bool) -> Faults:
    """As when an earlier release has signed the fall, no edition in the directory has the longer one."""
    yield from retire_west(control, falls=True, is_signed=False)


@bug("L936", "fixed", seconds=30, programs=["cc"])
def after_a_rise_that_no_command_has_heard_of(control: bool) -> Faults:
    """West's keys last a day, by an edit on its machine before `finalise`. The command's clock is two hours on."""
    with unfinalised() as net:
        yield from lose_east_and_retire_west(net, raise_by_hand(net), control, is_later=True)


@bug("L936", "fixed", seconds=40, programs=["cc"])
def after_a_finalise_that_left_it_out(control: bool) -> Faults:
    with unfinalised() as net:
        keys = raise_by_hand(net)
        net.stop("west")
        stage(net.admin("--force", "finalise").returncode == 1, "west is left out")
        yield from lose_east_and_retire_west(net, keys, control, is_later=True)


@bug("L936", "fixed", seconds=30, programs=["cc"])
def after_a_rise_by_hand_and_a_restart(control: bool) -> Faults:
    """The network is finalised, so west must not start with a lifetime that the map does not allow."""
    with deploy(SHAPE) as net:
        net.stop("west")
        net["west"].set("limits", key_lifetime_s=86_400)
        net.start("west")
        if net["west"].comes_up(60):
            yield from lose_east_and_retire_west(net, net.caller("alice").issue("bob", number=4), control, is_later=True)
        elif "the signed map allows" not in net["west"].last_words():
            yield f"west ended with: {net['west'].last_words()}"


def unfinalised() -> Net:
    net = bundle(SHAPE)
    network = json.loads((net.dir / "map.json").read_text())
    (net.dir / "map.json").write_text(json.dumps(network | {"formats": {"protocol": 5, "store": 6}}))
    net.must("--offline", "sync")
    net.install_all()
    net.wait_for_clean_status()
    return net


def raise_by_hand(net: Net) -> list[Key]:
    net["west"].set("limits", key_lifetime_s=86_400)
    net.signal(signal.SIGHUP, "west")
    wait_for("west to take it", lambda: "changed the configuration" in net.log("west"))
    return net.caller("alice").issue("bob", number=4)


def retire_west(control: bool, falls: bool, is_signed: bool = True) -> Faults:
    with deploy(SHAPE) if is_signed else unfinalised() as net:
        if falls and is_signed:
            net.set_limits(*net.nodes, key_lifetime_s=86_400)
        elif falls:
            net.reload_limits(key_lifetime_s=86_400)
            wait_for("each to take it", lambda: all("changed the configuration" in net.log(node) for node in net.nodes))
        keys = net.caller("alice").issue("bob", number=4)
        if falls:
            net.set_limits(*net.nodes, key_lifetime_s=3600)
        if not is_signed:
            net.must("finalise")
        yield from lose_east_and_retire_west(net, keys, control, is_later=falls)


def lose_east_and_retire_west(net: Net, keys: list[Key], control: bool, is_later: bool) -> Faults:
    clock = os.environ | (Net(shim=True).env | {"AHEAD_S": "7200"} if is_later else {})
    net.stop("west")
    net.kill("east")
    net["east"].wipe()
    net.start("east")
    wait_for("east to note its loss", lambda: "rolled-back" in net["east"].alarms())
    net.settle("east")
    net.stop("east")
    net.start("east")
    net.settle("east", "south")
    net.must("evacuate", "west", "--to", "south", "--stopped")
    if control or net.admin("retire-node", "west", env=clock).returncode == 2:
        net.start("west")
        net.settle()
        net.admin("retire-node", "west")
    if (outcome := net.caller("bob").collect("alice", keys, 10)) != "ok":
        yield f"retire-node exited with 0, and the acknowledged keys then got {outcome}"
