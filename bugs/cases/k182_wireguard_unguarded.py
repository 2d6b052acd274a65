"""A tunnel whose key is too old stops, and sends nothing in clear (docs/tunnels.md)."""

import os

from bugs.rig import KEYBRAID, ROOT, Faults, bug, must, run, scratch

PROGRAMS = ["wg", "wireguard-go", "nft", "ping", "jq", "curl"]


def without(what: str) -> Faults:
    env = os.environ | {"PATH": f"{KEYBRAID.parent.resolve()}:{os.environ['PATH']}"}
    done = must(run(ROOT / "crates/tunnel/tests/unguarded.sh", scratch() / "sites", what, env=env))
    yield from (line for line in done.stdout.splitlines() if line.startswith("fault:"))


@bug("K182", "open", "under a stale key", seconds=35, root=True, programs=PROGRAMS)
def both_agents_are_stopped() -> Faults:
    yield from without("agents")


@bug("K183", "open", "left in clear", seconds=10, root=True, programs=PROGRAMS)
def the_interface_is_down() -> Faults:
    yield from without("interface")
