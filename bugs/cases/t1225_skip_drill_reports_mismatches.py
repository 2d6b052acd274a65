"""The checker says `FAIL` only for a miss or a broken promise (docs/testing.md#rekeys)."""

from bugs.rig import Faults, bug, diamond, keybraid, scratch, stage

SCENARIO = """
network = "network.toml"
head_start_s = 3
duration_s = 3
traffic = [{ from = "west", to = "east", pairs = 3 }]
"""


@bug("T1225", "fixed", seconds=10)
def with_the_proxy(control: bool) -> Faults:
    """In the control, the pairs call by ETSI 014."""
    folder = scratch()
    (folder / "network.toml").write_text(diamond().text())
    (folder / "scenario.toml").write_text(SCENARIO)
    done = keybraid("drill", folder / "scenario.toml", "--proxy", *[] if control else ["--skip"])
    stage(done.returncode in (0, 1), done.stderr)
    yield from (line for line in done.stdout.splitlines() if "whose bytes" in line)
