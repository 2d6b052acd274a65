"""The firewall drops what an IPsec gateway itself sends to a far subnet in clear, from any address (docs/tunnels.md)."""

from bugs.cases.k940_connection_from_before_the_guard import CONNECTION, PROGRAMS, SITES
from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

SERVICE = r"""
at west nft 'add table ip service; add chain ip service out { type nat hook output priority -100; }
    add rule ip service out ip daddr 172.16.0.1 dnat to 10.2.0.1'
"""


@bug("K967", "fixed", seconds=10, root=True, programs=PROGRAMS)
def from_before_the_guard(control: bool) -> Faults:
    """A logger has connected to an address that is translated into the far subnet. In the control it connects after the guard."""
    yield from faults_of(SITES + SERVICE + CONNECTION.replace("tcp/10.2.0.1", "tcp/172.16.0.1"), control)
