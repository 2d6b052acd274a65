"""The firewall drops what an IPsec gateway itself sends to a far subnet in clear, from any address (docs/tunnels.md)."""

from bugs.cases.k940_connection_from_before_the_guard import PROGRAMS, SITES
from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

HUB = r"""
# West is a hub, which lets one subnet of the office reach the plant.
cat >>west.toml <<END
[[tunnel]]
name = "plant"
peer = "carol"
connect = "127.0.0.1:7409"
ipsec.remote_addrs = ["192.0.2.3"]
ipsec.children.net = { local_ts = ["10.1.0.0/16", "10.2.0.0/$((CONTROL ? 16 : 24))"], remote_ts = ["10.3.0.0/16"] }
END
guard west
for _ in 1 2 3 4 5; do at west bash -c 'echo secret >/dev/udp/10.2.0.1/514' 2>/dev/null || true; done
sleep 0.2
(($(in_clear) == 0)) || echo "fault: $(in_clear) of 5 packets for the office left in clear"
"""


@bug("K944", "fixed", seconds=10, root=True, programs=PROGRAMS)
def a_part_of_one_spoke_may_reach_another(control: bool) -> Faults:
    """In the control the whole office may."""
    yield from faults_of(SITES + HUB, control)
