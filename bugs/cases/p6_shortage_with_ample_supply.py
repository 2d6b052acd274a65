"""Whenever surviving path supply exceeds demand, requests are served."""

import json

from bugs.rig import Faults, bug, keybraid, scratch


@bug("P6", "fixed", "rekeys were missed", seconds=20, cores=1)
def after_every_node_restarts() -> Faults:
    """In the simulator, where CPU is free. Tidewater's supply is 1.28 times its demand throughout."""
    names = [f"s{n:02}" for n in range(1, 49)] + [f"r{n:02}" for n in range(1, 13)]
    kills = ", ".join(f'{{ at_s = 8, kind = "node-kill", node = "{name}", for_s = 0.2 }}' for name in names)
    scenario = scratch() / "restart.toml"
    scenario.write_text(f'base = "steady"\nduration_s = 25\nfault = [{kills}]\n')
    if missed := json.loads(keybraid("simulate", scenario, "--json").stdout)["rekeys"]["missed"]:
        yield f"with every node down for 0.2 s, {missed} rekeys were missed"
