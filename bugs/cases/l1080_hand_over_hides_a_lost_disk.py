"""`retire-node` of a node that does not answer is refused after its peer has lost a disk (docs/operations.md).

As in L936, only west's disk has the keys. East is then given a standby, and hands over to it. The control does not hand over.
"""

from bugs.cases.l781_retiring_a_stopped_site import SHAPE
from bugs.rig import Faults, bug, deploy, stage, wait_for


@bug("L1080", "fixed", seconds=30)
def from_retire_node(control: bool) -> Faults:
    yield from retire_west(control, replaces=False)


@bug("L1080", "fixed", seconds=30)
def once_that_machine_is_replaced() -> Faults:
    """No trail that is left has the loss."""
    yield from retire_west(False, replaces=True)


def retire_west(control: bool, replaces: bool) -> Faults:
    with deploy(SHAPE) as net:
        keys = net.caller("alice").issue("bob", number=4)
        net.stop("west")
        net.kill("east")
        net["east"].wipe()
        net.start("east")
        wait_for("east to note its loss", lambda: "rolled-back" in net["east"].alarms())
        net.settle("east")
        net.must("evacuate", "west", "--to", "south", "--stopped")
        net.admin("add-standby", "east", "--host", net.new_host())
        net.install("east.standby")
        net.settle("east", "east.standby")
        net.must("hand-over", "east", "--to", "east" if control else "east.standby")
        if replaces:
            stage(net.admin("replace", "east").returncode != 2, "east is replaced")
            net.install("east")
            net.settle("east", "east.standby")
        if net.admin("retire-node", "west").returncode == 2:
            net.start("west")
            net.settle()
        if (outcome := net.caller("bob").collect("alice", keys)) != "ok":
            yield f"retire-node had no --force, and the acknowledged keys then got {outcome}"
