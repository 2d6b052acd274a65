"""Makes the lists of bugs from the journal's pages, and from the tests that are expected to fail."""

import os
import re
import subprocess
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path

from bugs.case import ROOT, Case

Mark = tuple[str, Path]

JOURNAL = ROOT / "journal/bugs"
GENERATED = "<!-- Made by `python3 -m bugs known-issues --write`. -->"
# What an ID's letter means, the worst first.
KINDS = {
    "K": "Key is used twice, or is weaker than it seems",
    "L": "Saved data is lost",
    "A": "A revocation does not hold, or one caller stops a node",
    "W": "Wrong answers",
    "C": "Limits of the design",
    "S": "Something stops or hangs",
    "P": "Not served in 200 ms, or not refused at once",
    "T": "Checks that judge wrongly",
}


def marked_in_rust(text: str) -> list[str]:
    return re.findall(r'\b(?:open|timing)_bug\w*\(\s*"([A-Z]\d+)"', text)


def marks(cases: Iterable[Case]) -> set[Mark]:
    """Each open bug's ID, with each file that has a test of it."""
    command = ["git", "ls-files", "-z", "*.rs", ":!crates/lab/bugs"]
    sources = [ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).split("\0") if name]
    in_rust = {(id, file) for file in sources for id in marked_in_rust(file.read_text())}
    return in_rust | {(case.id, case.file) for case in cases if case.expectation != "fixed"}


def journal_pages() -> dict[str, str]:
    """Each bug's page, by its ID."""
    return {file.stem: file.read_text() for file in JOURNAL.glob("[A-Z][0-9]*.md")}


def summaries(pages: dict[str, str]) -> dict[str, str]:
    """What each page that calls its bug a known issue says of it."""
    return {id: found[1] for id, page in pages.items() if (found := re.search(r"(?m)^\*\*Known issue\.\*\* (.*)", page))}


def differences(pages: dict[str, str], marked: set[Mark]) -> list[str]:
    listed = summaries(pages)
    unlisted = [
        f"{id} is not listed, but {file.relative_to(ROOT)} expects it" for id, file in marked if id not in listed
    ]
    untested = [f"{id} is listed, but no test expects it" for id in listed.keys() - dict(marked).keys()]
    return sorted(unlisted + untested)


def by_kind(level: str, lines: dict[str, str]) -> str:
    ids = sorted(lines, key=lambda id: (list(KINDS).index(id[0]), int(id[1:])))
    sections = [
        f"{level} {KINDS[kind]}\n\n" + "\n".join(f"- {lines[id]}" for id in group)
        for kind, group in groupby(ids, key=lambda id: id[0])
    ]
    return "\n\n".join([GENERATED, *sections]) + "\n"


def lists(pages: dict[str, str]) -> dict[Path, str]:
    """The text of each page whose end is made from the bugs' pages."""

    def title(page: str) -> str:
        return re.sub(r"^# \w+[:.,] ", "", page.partition("\n")[0])

    def from_the_top(text: str) -> str:
        return re.sub(r"\]\((.*?)\)", lambda link: f"]({os.path.normpath(f'journal/bugs/{link[1]}')})", text)

    known = {id: from_the_top(f"[{id}]({id}.md): {text}") for id, text in summaries(pages).items()}
    every = {id: f"[{id}]({id}.md){' (**open**)' if id in known else ''}: {title(page)}" for id, page in pages.items()}
    ends = {ROOT / "README.md": by_kind("###", known), JOURNAL / "README.md": by_kind("##", every)}
    return {file: file.read_text().partition(GENERATED)[0] + end for file, end in ends.items()}
