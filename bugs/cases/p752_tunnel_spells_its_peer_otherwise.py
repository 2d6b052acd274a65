"""Two Unicode spellings of a name are one name (docs/files.md#limits)."""

from unicodedata import normalize

from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug, ring, up, within
from bugs.rig.tunnels import Site


@bug("P752", "fixed", seconds=10, root=True, programs=PROGRAMS)
def at_both_ends(control: bool) -> Faults:
    """One name was enrolled with its accent apart, and one not. Each file has its peer's the other way."""
    master, slave = normalize("NFC", "zoë"), normalize("NFD", "rené")
    with up(ring(west=[{"name": master}], north=[], east=[{"name": slave}])) as net:
        west, east = Site.both(net)

        def file_of(start: str) -> str:
            return next((net.dir / "apps").glob(f"{start}*.pem")).stem

        west.app, west.peer = file_of("zo"), slave if control else normalize("NFC", slave)
        east.app, east.peer = file_of("ren"), master if control else normalize("NFD", master)
        for site in west, east:
            site.start_strongswan()
            site.write_settings(site.ipsec())
            site.start_agent()
        if not within(30, lambda: west.metric("keyed") and west.reaches_far_end()):
            yield "the tunnel gets no key"
        print(net.log("west-agent"), net.log("east-agent"))
