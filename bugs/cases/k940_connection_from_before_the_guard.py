"""The firewall drops what an IPsec gateway itself sends to a far subnet in clear, from any address (docs/tunnels.md)."""

from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

PROGRAMS = ["nft", "ip", "jq"]

# strongSwan is down throughout.
SITES = r"""
source "$TOP/examples/tunnels/sites.sh"
start_network "$examples/small.toml"
cat >west.toml <<END
$(identity west alice 9101)
[[tunnel]]
name = "office"
peer = "bob"
connect = "127.0.0.1:7400"
ipsec.remote_addrs = ["192.0.2.2"]
ipsec.children.net = { local_ts = ["10.1.0.0/16"], remote_ts = ["10.2.0.0/16"] }
END
at east nft 'add table ip watch; add counter ip watch clear
    add chain ip watch in { type filter hook prerouting priority -1000; }
    add rule ip watch in iifname wire ip daddr 10.2.0.0/16 counter name clear'
in_clear() { at east nft -j list counter ip watch clear | jq '[.. | .packets? // 0] | add'; }
"""

CONNECTION = r"""
at east python3 -uc '
import socket
server = socket.create_server(("10.2.0.1", 514))
print("ready")
for line in server.accept()[0].makefile():
    print(line, end="")' >received &
await grep -q ready received
((!CONTROL)) || guard west
at west bash -c 'exec >/dev/tcp/10.2.0.1/514; until [[ -e go ]]; do echo hello; sleep 0.1; done; echo secret' &
((CONTROL)) || await grep -q hello received
guard west
start_agent west
await grep -q keeping west-agent.log
touch go
sleep 2
! grep -q secret received || echo "fault: a connection from before the guard goes on in clear"
"""


@bug("K940", "fixed", seconds=10, root=True, programs=PROGRAMS)
def a_logger_has_connected(control: bool) -> Faults:
    """In the control it connects after the guard."""
    yield from faults_of(SITES + CONNECTION, control)
