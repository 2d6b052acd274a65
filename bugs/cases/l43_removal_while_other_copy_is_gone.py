"""A running node's last machine must not leave while the other node of its uncollected keys has lost them."""

from bugs.rig import Faults, bug, deploy, sites

REFUSED = 2


@bug("L43", "open", "acknowledged keys got 400", seconds=20)
def a_slaves_node_is_replaced_while_the_masters_is_dead(control: bool) -> Faults:
    """The control gives the dead node's place to its new machine first, and keeps the slave's."""
    with deploy(sites()) as net:
        keys = net.caller("alice").issue("bob", number=5)
        net.kill("west")
        if not control and net.admin("replace", "east").returncode != REFUSED:
            net.install("east")
        net.admin("replace", "west")
        net.install("west")
        net.settle()
        if (outcome := net.caller("bob").collect("alice", keys)) != "ok":
            yield f"acknowledged keys got {outcome}"
