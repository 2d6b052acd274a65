"""A tunnel passes traffic only under a key from the network (docs/tunnels.md)."""

import os

from bugs.rig import KEYBRAID, ROOT, Faults, bug, must, run, scratch

PROGRAMS = ["wg", "wireguard-go", "nft", "ping", "jq", "curl"]


def faults_of(script: str, *words: str) -> Faults:
    env = os.environ | {"PATH": f"{KEYBRAID.parent.resolve()}:{os.environ['PATH']}"}
    done = must(run(ROOT / "crates/tunnel/tests" / script, scratch() / "sites", *words, env=env))
    yield from (line for line in done.stdout.splitlines() if line.startswith("fault:"))


@bug("K382", "fixed", seconds=25, root=True, programs=PROGRAMS)
def both_devices_restart_without_agents() -> Faults:
    yield from faults_of("restarted.sh", "device")


@bug("K382", "fixed", seconds=35, root=True, programs=PROGRAMS)
def both_peers_are_replaced_without_agents() -> Faults:
    yield from faults_of("restarted.sh", "peer")
