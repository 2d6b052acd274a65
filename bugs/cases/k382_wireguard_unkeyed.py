"""A tunnel passes traffic only under a key from the network (docs/tunnels.md)."""

import os

from bugs.rig import KEYBRAID, ROOT, Faults, bug, must, run, scratch

PROGRAMS = ["wg", "wireguard-go", "nft", "ping", "jq", "curl"]


@bug("K382", "open", "no pre-shared key", seconds=10, root=True, programs=PROGRAMS)
def both_devices_restart_without_agents() -> Faults:
    env = os.environ | {"PATH": f"{KEYBRAID.parent.resolve()}:{os.environ['PATH']}"}
    done = must(run(ROOT / "crates/tunnel/tests/unkeyed.sh", scratch() / "sites", env=env))
    yield from (line for line in done.stdout.splitlines() if line.startswith("fault:"))
