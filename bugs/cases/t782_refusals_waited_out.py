"""A test on real processes should ask again after `overloaded` or `warming_up` only if its host has stalled."""

import re
from pathlib import Path

from bugs.case import Faults, bug

TESTS = Path(__file__).parents[2] / "crates/keybraid/tests/processes"
WAITERS = {
    "served_after_a_crash": "daemon/mod.rs",
    "once_recovered": "harness/calls.rs",
}


@bug("T782", "open", "asks again although nothing has stalled", seconds=1)
def needless_refusals_pass() -> Faults:
    for name, file in WAITERS.items():
        (body,) = re.findall(rf"fn {name}\b.*?\n}}\n", (TESTS / file).read_text(), re.DOTALL)
        if re.search("Overloaded|is_passing", body) and not re.search("unless_stalled|noting_stalls", body):
            yield f"{name} asks again although nothing has stalled"
