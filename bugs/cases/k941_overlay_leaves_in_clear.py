"""The firewall drops what an IPsec gateway itself sends to a far subnet in clear, from any address (docs/tunnels.md)."""

from bugs.cases.k940_connection_from_before_the_guard import PROGRAMS, SITES
from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

OVERLAY = r"""
guard west
source=()
((!CONTROL)) || source=(local 10.1.0.1)
ip -n west link add overlay type vxlan id 7 remote 10.2.0.1 dstport 4789 "${source[@]}"
ip -n east link add overlay type vxlan id 7 remote 10.1.0.1 dstport 4789
for site in west east; do ip -n $site link set overlay up; done
ip -n west address add 172.16.0.1/24 dev overlay
ip -n west neighbour add 172.16.0.2 lladdr 02:00:00:00:00:02 dev overlay
for _ in 1 2 3 4 5; do at west bash -c 'echo secret >/dev/udp/172.16.0.2/514'; done
sleep 0.2
(($(in_clear) == 0)) || echo "fault: $(in_clear) packets of the overlay left in clear"
"""


@bug("K941", "fixed", seconds=10, root=True, programs=PROGRAMS)
def vxlan_runs_through_the_tunnel(control: bool) -> Faults:
    """It takes its source from the route. In the control it is bound to an address in `local_ts`."""
    yield from faults_of(SITES + OVERLAY, control)
