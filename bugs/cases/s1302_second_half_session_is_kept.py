"""If an agent restarts or messages are lost, the tunnel goes on (docs/tunnels.md#what-holds)."""

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.cases.s1280_slave_keeps_half_a_session import (
    IKE_SA_INIT,
    lose_from,
    start_with_two_children,
    stopped_children,
    wait_for_the_slave,
)
from bugs.rig import Faults, bug, diamond, must, stage, up


@bug("S1302", "fixed", seconds=80, root=True, programs=PROGRAMS)
def the_master_ends_between_two_children_twice(control: bool) -> Faults:
    """Two rekeys in a row lose their first packet, and the master's agent ends in each. In the control it finishes the second."""
    with up(diamond()) as net:
        west, east = start_with_two_children(net)
        for is_second in False, True:
            before = net.log("west-charon").count("vici initiate")
            lose_from(east, IKE_SA_INIT, then=west.start_agent if is_second else lambda: None)
            if not (control and is_second):
                west.end("agent")
                stage((net.log("west-charon").count("vici initiate") - before) % 2, "the master ended before it began its second child")
            must(east.run("nft", "delete table ip watch"))
            wait_for_the_slave(east)
        west.end("agent")
        yield from stopped_children(west)
