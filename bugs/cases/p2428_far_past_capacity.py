"""Past its capacity a site refuses the excess at once, and serves the rest (docs/api.md), whoever's clients call it.

All machines share one core, and callers that ignore every hint ask for five times what that can serve. That is far enough
for both bugs to show on any host, and a stall only adds to them.
"""

import json
import os
from typing import Any

from bugs.rig import Faults, bug, keybraid, scratch, stage

NETWORK = """node = [{ name = "a" }, { name = "r1", relay_only = true }, { name = "b" }, { name = "r2", relay_only = true }]
link = [
  { ends = ["a", "r1"], kbps = 20000 },
  { ends = ["r1", "b"], kbps = 20000 },
  { ends = ["a", "r2"], kbps = 20000 },
  { ends = ["r2", "b"], kbps = 20000 },
]
"""
DURATION_S, PAIRS = 4, 3000
LEAST_OFFERED = 45_000
"""A second. A stall can make the capacity look small."""


def drill(pairs: int, rekeys_per_s: float, *options: str) -> Any:
    folder, core = scratch(), min(os.sched_getaffinity(0))
    traffic = f'traffic = [{{ from = "a", to = "b", pairs = {pairs}, rekey_hz = {rekeys_per_s / pairs} }}]'
    (folder / "network.toml").write_text(NETWORK)
    (folder / "load.toml").write_text(f'network = "network.toml"\nhead_start_s = 3\nduration_s = {DURATION_S}\n{traffic}')
    machines = ["a", "r1", "b", "r2", *["a.standby", "b.standby"] * ("--standbys" in options)]
    pins = [f"--pin={machine}={core}" for machine in machines]
    drilled = keybraid("drill", folder / "load.toml", "--json", "--no-proxy", "--threads=3", *pins, *options, timeout=240)
    stage(drilled.returncode != 2, drilled.stderr)
    return json.loads(drilled.stdout)


def served_per_s(report: Any) -> float:
    return float(report["rekeys"]["served"] / DURATION_S)


@bug("P2428", "open", "of its capacity", seconds=45, cores=4)
def refusals_take_the_machine() -> Faults:
    capacity = served_per_s(drill(250, LEAST_OFFERED, "--closed-loop"))
    served = served_per_s(drill(PAIRS, max(5 * capacity, LEAST_OFFERED), "--hasty=1"))
    print(f"{served:.0f} a second were served, and {capacity:.0f} in a closed loop")
    if served < capacity / 2:
        yield f"it served {served / capacity:.0%} of its capacity in time"


@bug("S2420", "open", "took over 200 ms", seconds=60, cores=4)
def with_standbys_calls_go_unanswered() -> Faults:
    calls = drill(PAIRS, LEAST_OFFERED, "--hasty=1", "--standbys")["generator"]["calls"]
    if calls["slow"] > calls["made"] / 1000:
        yield f"{calls['slow']} of {calls['made']} calls took over 200 ms, and the longest {calls['longest_ms']:.0f} ms"
