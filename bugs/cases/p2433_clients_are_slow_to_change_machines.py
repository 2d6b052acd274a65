"""Our clients find the active machine soon after a change of roles (docs/standbys.md).
"""

import csv
import json
import time
from typing import Any

from bugs.rig import (
    KEYBRAID,
    Faults,
    Net,
    bug,
    keybraid,
    scratch,
    stage,
    up_from,
    wait_for,
)

NETWORK = """
node = [{ name = "a" }, { name = "r1", relay_only = true }, { name = "b" }, { name = "r2", relay_only = true }]
link = [
  { ends = ["a", "r1"], kbps = 20000.0 }, { ends = ["r1", "b"], kbps = 20000.0 },
  { ends = ["b", "r2"], kbps = 20000.0 }, { ends = ["r2", "a"], kbps = 20000.0 },
]
"""
TRAFFIC = 'traffic = [{ from = "a", to = "b", pairs = 100, rekey_hz = 4 }]\n'


def drill(network: str, scenario: str, *options: object) -> tuple[dict[str, Any], list[dict[str, str]]]:
    """Its report and its rekeys. The drill checks every key, and every machine has a standby."""
    folder = scratch()
    (folder / "network.toml").write_text(network)
    (folder / "scenario.toml").write_text(f'network = "network.toml"\n{scenario}')
    history = folder / "history.csv"
    done = keybraid("drill", folder / "scenario.toml", "--standbys", "--idempotent", "--json", "--history", history, *options)
    stage(done.returncode != 2, done.stderr)
    with history.open() as file:
        return json.loads(done.stdout), list(csv.DictReader(file))


@bug("P2433", "by-timing", "missed", seconds=20, cores=2)
def a_pause_after_a_slow_answer(control: bool) -> Faults:
    """The whole site stalls for 130 ms, except in the control. A second later its active machine is paused."""
    stall = '{ at_s = 3, kind = "node-pause", node = "a", machine = "both", for_s = 0.13 },' * (not control)
    faults = f'fault = [{stall} {{ at_s = 4, kind = "node-pause", node = "a", for_s = 2 }}]\n'
    report, rekeys = drill(NETWORK, f"head_start_s = 3\nduration_s = 8\n{TRAFFIC}{faults}", "--no-proxy")
    yield from map(str, report["violations"][:1])
    due = [it for it in rekeys if float(it["due_s"]) >= 3.8]
    print(f"the longest took {(longest := max(float(it['wait_ms'] or 0) for it in due)):.0f} ms")
    if missed := sum(it["outcome"] != "served" for it in due):
        yield f"the pause missed {missed} rekeys, and the longest took {longest:.0f} ms"


@bug("P2433", "open", "still ask the standby", seconds=25)
def after_a_hand_over(control: bool) -> Faults:
    """The control has none."""
    with Net() as net:
        net.file.write_text(NETWORK)
        (scenario := net.root / "scenario.toml").write_text(f'network = "network.toml"\nduration_s = 12\n{TRAFFIC}')
        up_from(net, "--scenario", scenario, "--standbys")
        net.spawn("load", KEYBRAID, "load", scenario, "--kit", net.dir / "load", "--start-at", int(time.time()) + 3)

        def calls() -> dict[str, float]:
            return {name: net[name].total('wait_seconds_count{call="enc_keys"') for name in net.machines_of("a")}

        wait_for("calls", lambda: sum(calls().values()) > 400)
        if not net["a"].is_active() or not control:
            net.must("hand-over", "a", "--to", "a" if control else "a.standby")
        time.sleep(3)
        before = calls()
        time.sleep(2)
        made = {name: count - before[name] for name, count in calls().items()}
        standby = next(name for name in made if not net[name].is_active())
        stage(sum(made.values()) > 400, f"the pairs ask: {made}")
        if made[standby] > 0.05 * sum(made.values()):
            yield f"3 s after the hand-over, {made[standby]:.0f} of {sum(made.values()):.0f} calls still ask the standby"
