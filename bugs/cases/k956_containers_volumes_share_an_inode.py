"""The firewall outlives its agent, and drops a tunnel's traffic that is about to leave in clear (docs/tunnels.md)."""

from bugs.cases.k940_connection_from_before_the_guard import PROGRAMS, SITES
from bugs.rig import Faults, bug
from bugs.rig.tunnels import faults_of

CONTAINERS = r"""
# Each has a volume of its own, and the site's network: APPLICATION FAR_SUBNET FOLDER
contain() {
    mkdir -p "$3"
    sed "/^monitor_listen/d; s|^state.*|state = 'state'|; s|alice|$1|; s|\"bob\"|\"peer\"|; s|10.2.0.0/16|$2|; s|\"net/|\"$PWD/net/|" \
        west.toml >"$1.toml"
    at west bash -c 'mount -t tmpfs none "$1" && cp "$0" "$1/tunnel.toml" && exec keybraid tunnel --config "$1/tunnel.toml"' \
        "$1.toml" "$3" 2>"$1.log" &
    await grep -q keeping "$1.log"
}
contain alice 10.2.0.0/16 settings
sleep 0.5
contain bob 10.3.0.0/16 "settings$( ((!CONTROL)) || echo 2)"
at west ping -c 60 -i 0.05 -W 0.1 -I 10.1.0.1 10.2.0.1 >/dev/null 2>&1 || true
(($(in_clear) == 0)) || echo "fault: $(in_clear) of 60 packets left in clear"
"""


@bug("K956", "fixed", seconds=10, root=True, programs=[*PROGRAMS, "ping"])
def each_file_is_at_the_top_of_a_volume(control: bool) -> Faults:
    """In the control their paths differ."""
    yield from faults_of(SITES + CONTAINERS, control)
