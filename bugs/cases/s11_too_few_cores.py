"""A machine that is short of CPU may refuse calls, but must answer each."""

import json

from bugs.rig import Faults, bug, keybraid, stage


@bug("S11", "by-timing", "violations", seconds=70, cores=2)
def tidewater_with_standbys_on_two_cores() -> Faults:
    drilled = keybraid("drill", "steady", "--standbys", "--head-start", 10, "--duration", 20, "--json", timeout=200)
    stage(drilled.returncode != 2, drilled.stderr)
    if violations := json.loads(drilled.stdout)["violations"]:
        yield f"{len(violations)} violations, such as {violations[0]}"
