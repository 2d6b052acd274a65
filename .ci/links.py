"""Fails if a relative link in the Markdown files named leads to no file or heading."""

import re
import sys
from pathlib import Path
from urllib.parse import unquote


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_dead(page: Path, link: str) -> bool:
    path, _, anchor = unquote(link).partition("#")
    target = page.parent / path if path else page
    return not target.exists() or (bool(anchor) and target.suffix == ".md" and anchor not in anchors(target))


def main() -> int:
    dead = [
        f"{page}: dead link to {link}"
        for page in map(Path, sys.argv[1:])
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose(page))
        if is_dead(page, link)
    ]
    for line in dead:
        print(line)
    return 1 if dead else 0


if __name__ == "__main__":
    sys.exit(main())
