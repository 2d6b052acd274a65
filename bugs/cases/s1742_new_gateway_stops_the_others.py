"""A peer's keys are taken in while another gateway is being set up (docs/gateways.md#one-pair-for-each-id)."""

from bugs.cases.s1740_link_to_a_node_that_is_not_running import serving, stays_stopped
from bugs.rig import Faults, bug


@bug("S1742", "open", "the peer's keys are refused: 503", seconds=30)
def until_it_is_installed() -> Faults:
    with serving() as (net, peer):
        net.must("add-node", "annex", "--host", net.new_host(), "--link", "west=200")
        net.admin(
            "enrol", "yann", "--node", "annex", "--behind", "abroad", "--peer", "alice"
        )
        yield from stays_stopped(peer)
