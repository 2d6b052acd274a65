"""A tunnel's traffic passes only under a current key, whatever becomes of its file (docs/tunnels.md)."""

from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

PROGRAMS = ["wg", "wireguard-go", "nft", "ping", "jq", "curl"]

BEGIN = r"""
source "$TOP/examples/wireguard.sh"
begin
# No rekey is under way when the agents end.
sed -i 's/^interval_s.*/interval_s = 7/' west.toml
crash_agent west
start_agent west
rekeyed
crash_agent west
crash_agent east
"""

BAD_FILE = r"""
((CONTROL)) || echo "a slip" >>west.toml
ip -n west link set wg-west down
table west delete
guard west || true
passes || true
(($(in_clear) == 0)) || echo "fault: traffic leaves in clear after a boot"
"""

DROPPED = r"""
for site in west east; do
    ((CONTROL)) || { sed -i "s/office/plant/; s/wg-$site/wg-plant/; s/10\.[12]\.0/10.9.0/" $site.toml && start_agent $site; }
done
# A key lasts 10 s here.
sleep 14
! at west ping -c 1 -i 0.2 -w 3 -I 10.1.0.1 10.2.0.1 >/dev/null 2>&1 || echo "fault: traffic passes under a key past max_age_s"
"""


@bug("K794", "fixed", seconds=10, root=True, programs=PROGRAMS)
def a_bad_file_at_boot(control: bool) -> Faults:
    yield from faults_of(BEGIN + BAD_FILE, control)


@bug("K794", "fixed", seconds=25, root=True, programs=PROGRAMS)
def both_files_drop_the_tunnel(control: bool) -> Faults:
    yield from faults_of(BEGIN + DROPPED, control)
