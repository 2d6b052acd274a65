"""A machine with more handshakes than it has time for may refuse callers, but must do so at once."""

import json

from bugs.rig import Faults, bug, diamond, keybraid, scratch, stage

SCENARIO = """network = "network.toml"
head_start_s = 2
duration_s = 3
traffic = [{ from = "west", to = "east", pairs = 2000, rekey_hz = 2 }]
"""


@bug("P460", "by-timing", "left a call unanswered", seconds=15, cores=2)
def a_new_connection_for_each_call(control: bool) -> Faults:
    folder = scratch()
    (folder / "network.toml").write_text(diamond().text())
    (folder / "scenario.toml").write_text(SCENARIO)
    drilled = keybraid("drill", folder / "scenario.toml", "--json", *[] if control else ["--handshake-per-call"])
    stage(drilled.returncode != 2, drilled.stderr)
    yield from (found["detail"] for found in json.loads(drilled.stdout)["violations"] if found["kind"] == "hang")
