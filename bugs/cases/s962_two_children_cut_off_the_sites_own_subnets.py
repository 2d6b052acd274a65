"""The site's own subnets may lie inside a far one, and the gateway still reaches them (docs/tunnels.md#the-firewall)."""

from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

SCRIPT = r"""
source "$TOP/examples/tunnels/sites.sh"
start_network "$examples/small.toml"
at west ip link add lan type veth peer lan_end
at west ip link set lan up
at west ip link set lan_end up
for net in 5 6; do at west ip address add 10.$net.0.1/24 dev lan; done
at west nft 'add table ip watch; add counter ip watch sent
    add chain ip watch out { type filter hook postrouting priority 1000; }
    add rule ip watch out oifname lan counter name sent'
child() { echo "ipsec.children.$1 = { local_ts = [$2], remote_ts = ['10.0.0.0/8'] }"; }
cat >west.toml <<END
$(identity west alice 9101)
[[tunnel]]
name = "office"
peer = "bob"
connect = "127.0.0.1:7400"
ipsec.remote_addrs = ["192.0.2.2"]
END
if ((CONTROL)); then
    child both "'10.5.0.0/24', '10.6.0.0/24'"
else
    child desks "'10.5.0.0/24'" && child phones "'10.6.0.0/24'"
fi >>west.toml
guard west
count() { at west nft -j list counter ip watch sent | jq '[.. | .packets? // 0] | add'; }
for host in 10.5.0.9 10.6.0.9; do
    before=$(count)
    at west bash -c "echo >/dev/udp/$host/514" 2>/dev/null || true
    (($(count) > before)) || echo "fault: the gateway cannot send to $host, on its own subnet"
done
"""


@bug("S962", "fixed", seconds=10, root=True, programs=["nft", "ip", "jq"])
def each_subnet_has_a_child(control: bool) -> Faults:
    """The control has both subnets in one child."""
    yield from faults_of(SCRIPT, control)
