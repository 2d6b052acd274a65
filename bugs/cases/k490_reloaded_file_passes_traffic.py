"""A tunnel passes traffic only under a key from the network (docs/tunnels.md)."""

import re

from bugs.cases.k948_rekey_hands_traffic_to_another_peer import PROGRAMS
from bugs.rig import Faults, bug, diamond, must, run, up, wait_for, within
from bugs.rig.tunnels import Site


@bug("K490", "fixed", seconds=25, root=True, programs=PROGRAMS)
def both_files_are_loaded_as_the_agents_stop() -> Faults:
    """The two ends' files have no pre-shared key, then the same one, and then what `--check` asks for."""
    with up(diamond()) as net:
        west, east = Site.both(net)

        def give(site: Site, line: str) -> str:
            """Returns what `--check` has against it."""
            (site.folder / "wg.conf").write_text(re.sub("PresharedKey.*", line, site.wireguards_file()))
            return site.check().stderr

        lines = []
        for site in west, east:
            site.start_wireguard(site.wireguards_file())
            site.write_settings(site.wireguard())
            commands = re.findall("Make one with: (.*)", give(site, ""))
            if not commands:
                yield "--check takes a file with no pre-shared key"
                return
            lines.append("PresharedKey = " + must(run("sh", "-c", commands[0])).stdout.strip())
        if not all(give(west, line) + give(east, line) for line in lines):
            yield "--check takes the same key at both ends"
        for site, line in zip((west, east), lines, strict=True):
            give(site, line)
            must(site.check())
            site.start_agent()
        wait_for("the tunnel", lambda: west.metric("keyed") and east.metric("keyed") and west.reaches_far_end())
        for site in west, east:
            site.end("agent")
        for site in west, east:
            site.wg("setconf", site.folder / "wg.conf")
        if within(7, west.reaches_far_end):
            yield "traffic passes under no key of the network's"


@bug("K490", "fixed", seconds=20, root=True, programs=PROGRAMS)
def files_with_no_key_that_nobody_has_checked() -> Faults:
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site in west, east:
            site.start_wireguard(re.sub("PresharedKey.*", "", site.wireguards_file()))
            site.write_settings(site.wireguard())
            site.start_agent()
        wait_for("a key", lambda: west.metric("keyed") and east.metric("keyed"))
        for site in west, east:
            site.end("agent")
        for site in west, east:
            site.wg("setconf", site.folder / "wg.conf")
        if within(7, west.reaches_far_end):
            yield "traffic passes under no key of the network's"


def passes_after_a_reload(files: list[str], restarts_west: bool = False) -> Faults:
    with up(diamond()) as net:
        west, east = Site.both(net)
        for site, line in zip((west, east), files, strict=True):
            site.start_wireguard(re.sub("PresharedKey.*", line, site.wireguards_file()))
            site.write_settings(site.wireguard())
            site.start_agent()
        wait_for("a key", lambda: west.metric("keyed") and east.metric("keyed"))
        if files[0] != files[1] and not within(20, west.reaches_far_end):
            yield "files with different keys are barred"
        if restarts_west:
            for site in east, west:
                site.end("agent")
            west.start_agent()
            wait_for("the agent", lambda: west.metric("key_max_age_seconds"))
            if not west.metric("barred"):
                yield "an agent forgets the other end's key when it restarts"
        for site in west, east:
            site.end("agent")
        for site in west, east:
            site.wg("setconf", site.folder / "wg.conf")
        if within(7, west.reaches_far_end):
            yield "traffic passes under no key of the network's"


def line_with_a_key() -> str:
    return "PresharedKey = " + must(run("wg", "genpsk")).stdout.strip()


@bug("K490", "fixed", seconds=20, root=True, programs=PROGRAMS)
def files_with_the_same_key_that_nobody_has_checked() -> Faults:
    yield from passes_after_a_reload([line_with_a_key()] * 2)


@bug("K490", "fixed", seconds=20, root=True, programs=PROGRAMS)
def the_same_key_after_one_agent_restarts() -> Faults:
    yield from passes_after_a_reload([line_with_a_key()] * 2, restarts_west=True)


@bug("K490", "fixed", seconds=20, root=True, programs=PROGRAMS)
def files_with_different_keys_of_any_form() -> Faults:
    yield from passes_after_a_reload([line_with_a_key(), line_with_a_key()])
