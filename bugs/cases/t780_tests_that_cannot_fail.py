"""Each open bug has a test that fails once the bug is gone (bugs/README.md)."""

import re

from bugs.case import Faults, all_cases, bug
from bugs.known_issues import marks


@bug("T780", "open", "passes whether or not it shows", seconds=5)
def every_open_bug_must_show() -> Faults:
    cases = all_cases()
    marked = marks(cases)
    strict = {case.id for case in cases if case.expectation == "open"}
    strict |= {id for id, file in marked if re.search(rf'\bopen_bug\w*\(\s*"{id}"', file.read_text())}
    for id in sorted({id for id, _ in marked} - strict):
        yield f"each test of {id} passes whether or not it shows"
