"""A gateway that has a path to its slave takes in a peer's keys after a restart."""

from bugs.cases.s1740_link_to_a_node_that_is_not_running import serving, stays_stopped
from bugs.rig import Faults, bug


@bug("S1743", "open", "the peer's keys are refused: 503", seconds=30)
def of_the_other_neighbour(control: bool) -> Faults:
    with serving() as (net, peer):
        if not control:
            net.kill("north")
        net.stop("south")
        net.start("south")
        yield from stays_stopped(peer)
