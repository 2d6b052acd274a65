"""An agent bars a tunnel whose WireGuard file has no `PresharedKey` (docs/tunnels.md#unsafe-layouts)."""

import re

from bugs.rig import Faults, bug, diamond, stage, up, wait_for
from bugs.rig.tunnels import Site

PROGRAMS = ["wg", "wireguard-go", "nft", "ip", "ping"]


@bug("K3045", "fixed", seconds=15, root=True, programs=PROGRAMS)
def saved_as_windows_1252(control: bool) -> Faults:
    """The files have a comment with an accent. In the control they are saved as UTF-8."""
    with up(diamond()) as net:
        sites = west, _ = Site.both(net)

        def save(site: Site, text: str) -> None:
            (site.folder / "wg.conf").write_bytes(f"# Zürich\n{text}".encode("utf-8" if control else "cp1252"))
            site.wg("setconf", site.folder / "wg.conf")

        for site in sites:
            site.start_wireguard(site.wireguards_file())
            site.write_settings(site.wireguard())
            save(site, site.wireguards_file())
            if site is west and (done := site.check()).returncode:
                yield f"--check refuses a safe file that wg takes: {done.stderr.splitlines()[-1]}"
            save(site, re.sub("PresharedKey.*", "", site.wireguards_file()))
            site.start_agent()
        wait_for("a key", lambda: all(it.metric("keyed") for it in sites))
        if west.metric("barred"):
            stage(not west.reaches_far_end(), "a barred tunnel passes traffic")
        else:
            yield f"the file has no PresharedKey, and the tunnel is not barred. It passes traffic: {west.reaches_far_end()}"
