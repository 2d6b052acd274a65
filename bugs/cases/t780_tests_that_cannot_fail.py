"""Each open bug has a test that fails once the bug is gone (bugs/README.md)."""

import re

from bugs.case import Faults, all_cases, bug
from bugs.known_issues import marks

# No other bug may join these.
BY_TIMING = "A2408 P2430 P2431 P2432 P2434 P2435 P2455 P2734 S2121 S2424 S2425 S2700 S3001 S3002"


@bug("T780", "open", "passes whether or not it shows", seconds=5)
def every_open_bug_must_show() -> Faults:
    cases = all_cases()
    marked = marks(cases)
    strict = {case.id for case in cases if case.expectation == "open"}
    strict |= {id for id, file in marked if re.search(rf'\bopen_bug\w*\(\s*"{id}"', file.read_text())}
    for id in sorted({id for id, _ in marked} - strict):
        yield f"each test of {id} passes whether or not it shows" if id in BY_TIMING.split() else f"{id} needs a test that must show it"
