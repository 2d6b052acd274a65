"""A WireGuard tunnel's traffic leaves by that tunnel or not at all (docs/tunnels.md#the-firewall)."""

from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

PROGRAMS = ["wg", "wireguard-go", "nft", "ping", "jq", "curl"]

SCRIPT = r"""
source "$TOP/examples/wireguard.sh"
begin
# A second tunnel, whose interface is down, has a part of the first one's subnet.
ip -n east address add 10.2.7.1/32 dev lo
await at west ping -c 1 -W 1 -I 10.1.0.1 10.2.7.1
cat >>west.toml <<END
[[tunnel]]
name = "plant"
peer = "carol"
connect = "127.0.0.1:7409"
wireguard = { interface = "wg-plant", peer = "$(wg genkey | wg pubkey)", subnets = ["10.2.7.0/24"] }
END
crash_agent west
start_agent west
rekeyed
rekeyed
! at west ping -c 1 -i 0.2 -w 2 -I 10.1.0.1 10.2.7.1 >/dev/null 2>&1 || echo "fault: the plant's traffic went to the office"
"""


@bug("K961", "fixed", seconds=15, root=True, programs=PROGRAMS)
def while_its_interface_is_down() -> Faults:
    yield from faults_of(SCRIPT, control=False)
