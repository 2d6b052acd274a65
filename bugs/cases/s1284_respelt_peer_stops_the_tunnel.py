"""Two Unicode spellings of a name are one name, and a restart interrupts no tunnel (docs/tunnels.md#settings)."""

from pathlib import Path
from unicodedata import normalize

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, ring, up, wait_for, within
from bugs.rig.tunnels import Site


@bug("S1284", "fixed", seconds=20, root=True, programs=PROGRAMS)
def while_no_key_comes(control: bool) -> Faults:
    """West's file is saved with its accents apart, while east's agent is down. The control only restarts west's."""
    name = normalize("NFC", "rené")
    with up(ring(west=[{"name": "alice"}], north=[], east=[{"name": name}])) as net:
        west, east = Site.both(net)
        west.peer, east.app = name, next((net.dir / "apps").glob("ren*.pem")).stem
        for site in west, east:
            site.start_strongswan()
            site.write_settings(site.ipsec())
            site.start_agent()
        wait_for(
            "the tunnel",
            lambda: (
                west.metric("keyed") and east.metric("keyed") and west.reaches_far_end()
            ),
        )
        wait_for(
            "its record",
            lambda: '"trial":null' in Path("/run/west-agent/office.json").read_text(),
        )
        for site in east, west:
            site.end("agent")
        west.peer = name if control else normalize("NFD", name)
        west.write_settings(west.ipsec())
        west.start_agent()
        wait_for("the agent", lambda: west.metric("key_max_age_seconds"))
        if not within(10, west.reaches_far_end):
            yield "the tunnel passes nothing"
