"""Makes the lists of bugs from the journal's pages, and from the tests that are expected to fail."""

import re
import subprocess
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path

from bugs.case import ROOT, Case

Mark = tuple[str, Path]

JOURNAL = ROOT / "journal/bugs"
GENERATED = "<!-- Made by `python3 -m bugs known-issues --write`. -->"
LIMITS = "## What no design can do\n\nEach other answer would break another promise, or refuse healthy calls for good.\n\n"
# What an ID's letter means, the worst first.
KINDS = {
    "K": "Key is used twice, or is weaker than it seems",
    "L": "Saved data is lost",
    "A": "A revocation does not hold, or one caller stops a node",
    "W": "Wrong answers",
    "C": "Replies that are lost",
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


def marked_as(label: str, pages: dict[str, str]) -> set[str]:
    """The bugs whose pages have a paragraph that starts with this label, in bold."""
    return {id for id, page in pages.items() if f"\n**{label}.** " in page}


def differences(pages: dict[str, str], marked: set[Mark]) -> list[str]:
    listed = marked_as("Known issue", pages) | marked_as("Limit of the design", pages)
    unlisted = [
        f"{id} is not listed, but {file.relative_to(ROOT)} expects it" for id, file in marked if id not in listed
    ]
    untested = [f"{id} is listed, but no test expects it" for id in listed - dict(marked).keys()]
    return sorted(unlisted + untested)


def in_order(ids: Iterable[str]) -> list[str]:
    return sorted(ids, key=lambda id: (list(KINDS).index(id[0]), int(id[1:])))


def by_kind(level: str, lines: dict[str, str]) -> list[str]:
    return [
        f"{level} {KINDS[kind]}\n\n" + "\n".join(f"- {lines[id]}" for id in group)
        for kind, group in groupby(in_order(lines), key=lambda id: id[0])
    ]


def lists(pages: dict[str, str]) -> dict[Path, str]:
    """The text of each page whose end is made from the titles of the bugs' pages."""

    def title(id: str) -> str:
        return re.sub(r"^# \w+[:.,] ", "", pages[id].partition("\n")[0])

    def sentence(id: str) -> str:
        return f"[{id}](journal/bugs/{id}.md): {title(id)[0].upper()}{title(id)[1:]}."

    known, limits = marked_as("Known issue", pages), marked_as("Limit of the design", pages)
    states = dict.fromkeys(known, " (**open**)") | dict.fromkeys(limits, " (**limit**)")
    of_limits = LIMITS + "\n".join(f"- {sentence(id)}" for id in in_order(limits))
    ends = {
        ROOT / "README.md": [*by_kind("###", {id: sentence(id) for id in known}), of_limits],
        JOURNAL / "README.md": by_kind("##", {id: f"[{id}]({id}.md){states.get(id, '')}: {title(id)}" for id in pages}),
    }
    return {
        file: file.read_text().partition(GENERATED)[0] + "\n\n".join([GENERATED, *sections]) + "\n"
        for file, sections in ends.items()
    }
