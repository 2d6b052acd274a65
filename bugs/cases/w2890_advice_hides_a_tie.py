"""The advice on which link to upgrade does not turn on the noise in a reading."""

import json

from bugs.rig import Faults, Link, Shape, bug, keybraid, must, scratch

ENDS = [("west", "north"), ("north", "east"), ("west", "south"), ("south", "east")]


def advice(slowest: int, control: bool) -> list[str]:
    """One link is read as 1% slower than the rest. In the control, the first is far slower too."""
    rates = [(10 if control and place == 0 else 20) * (0.99 if place == slowest else 1) for place in range(4)]
    folder, shape = scratch(), Shape({"west": [], "east": []}, [Link(*ends, kbps) for ends, kbps in zip(ENDS, rates)])
    (folder / "network.toml").write_text(shape.text())
    scenario = 'network = "network.toml"\nduration_s = 60\ntraffic = [{ from = "west", to = "east", pairs = 300 }]'
    (folder / "scenario.toml").write_text(scenario)
    plan = json.loads(must(keybraid("plan", folder / "scenario.toml", "--json")).stdout)
    return list(plan["phases"][0]["upgrades"][0]["link"])


@bug("W2890", "open", "the advice moves", seconds=5)
def among_links_that_are_alike(control: bool) -> Faults:
    """The dashboard shows the first upgrade of such a plan, which it makes afresh from each reading."""
    named = {"-".join(advice(slowest, control)) for slowest in range(4)}
    if len(named) > 1:
        yield f"the advice moves among {sorted(named)}"
