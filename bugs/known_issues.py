"""Checks that the README's known issues are exactly the bugs whose tests are expected to fail."""

import re
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from bugs.case import ROOT, Case

Mark = tuple[str, Path]


def marked_in_rust(text: str) -> list[str]:
    return re.findall(r'\b(?:open|timing)_bug\w*\(\s*"([A-Z]\d+)"', text)


def marks(cases: Iterable[Case]) -> set[Mark]:
    """Each open bug's ID, with each file that has a test of it."""
    command = ["git", "ls-files", "-z", "*.rs", ":!crates/lab/bugs"]
    sources = [ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).split("\0") if name]
    in_rust = {(id, file) for file in sources for id in marked_in_rust(file.read_text())}
    return in_rust | {(case.id, case.file) for case in cases if case.expectation != "fixed"}


def differences(readme: str, marked: set[Mark]) -> list[str]:
    section = re.search(r"(?ms)^## Known issues\n(.*?)(?=^## |\Z)", readme)
    items = re.findall(r"(?m)^- \*\*([A-Z]\d+)\*\*(.*(?:\n  .*)*)", section[1] if section else "")
    listed = Counter(id for id, _ in items)
    problems = [f"{id} is listed {times} times" for id, times in listed.items() if times > 1]
    problems += [
        f"{id} is not listed, but {file.relative_to(ROOT)} expects it" for id, file in marked if id not in listed
    ]
    for id, text in items:
        tests = {file for marked_id, file in marked if marked_id == id}
        if not tests:
            problems.append(f"{id} is listed, but no test expects it")
        elif not tests & {ROOT / link for link in re.findall(r"\]\(([^)#]+)", text)}:
            problems.append(f"{id} does not link to its test, such as {min(tests).relative_to(ROOT)}")
    return sorted(problems)
