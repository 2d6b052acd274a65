"""The audit copies a machine again only if the node has refused the copy as torn (journal/bugs/T531.md)."""

import asyncio
import json

from audit.operate import second_copy
from bugs.rig import KEYBRAID, Faults, bug, diamond, scratch, up

TEAR = 'truncate --size 5000 "$(dirname "$3")/data/journal-a"'
PLANTED = {
    "a torn journal": (TEAR, False),
    "settings that it cannot read": ('echo nonsense >>"$3"', True),
    "damage after it has served": (f"echo 'node serves https://here'; {TEAR}", True),
}
"""What spoils the first copy, and whether the step must then fail."""


@bug("T782", "fixed", seconds=20)
def after_exit_2() -> Faults:
    with up(diamond()) as net:
        net.stop(*net.nodes)
        for name, (spoil, must_fail) in PLANTED.items():
            folder = scratch()
            program = folder / "keybraid"
            program.write_text(f'#!/bin/sh\nmkdir "$0.ran" || exec sleep 600\n{spoil}\nexec "{KEYBRAID}" "$@"\n')
            program.chmod(0o755)
            asyncio.run(second_copy(program, net["east"].folder, 0, 15, folder))
            if json.loads((folder / "faults-east.copy.jsonl").read_text())["failed"] != must_fail:
                yield f"the step {'passed' if must_fail else 'failed'} with {name}"
