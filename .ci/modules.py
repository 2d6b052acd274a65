"""Fails if two modules of a crate import each other, directly or by way of others.

A folder counts as one module, and the modules inside it are checked among themselves.
Usage: modules.py SRC_FOLDER...
"""

import graphlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]

PATH = re.compile(r"\b((?:crate|super)::(?:\w+::)*)(\w+|\{[^;]*\})")
DEFINITION = re.compile(r"^pub(?:\([\w: ]+\))? (?:struct|enum|type|const|fn|trait) (\w+)", re.MULTILINE)


def module_of(file: Path, root: Path) -> Module:
    parts = file.relative_to(root).with_suffix("").parts
    return parts[:-1] if parts[-1] in ("mod", "lib") else parts


def code_of(file: Path) -> str:
    """Without its comments or its tests."""
    return re.sub(r"//.*", "", file.read_text().split("#[cfg(test)]\nmod tests {")[0])


def paths_in(code: str, module: Module) -> Iterator[Module]:
    for prefix, last in PATH.findall(code):
        base = module
        for step in prefix.split("::")[:-1]:
            base = () if step == "crate" else base[:-1] if step == "super" else (*base, step)
        for name in re.findall(r"\w+", last):
            yield (*base, name)


def imports(root: Path) -> dict[Module, set[Module]]:
    code = {module_of(file, root): code_of(file) for file in root.rglob("*.rs") if file.stem != "tests"}
    defined = {module: set(DEFINITION.findall(text)) for module, text in code.items()}
    graph: dict[Module, set[Module]] = defaultdict(set)
    for module, text in code.items():
        for path in paths_in(text, module):
            *parent, name = path
            if path not in code and name not in defined.get(tuple(parent), ()):
                # It is re-exported from somewhere below.
                homes = [home for home in code if list(home[: len(parent)]) == parent and name in defined[home]]
                path = min(homes, key=len, default=path)
            fork = next((depth for depth, (a, b) in enumerate(zip(module, path, strict=False)) if a != b), None)
            if fork is not None and path[: fork + 1] in code:
                graph[module[: fork + 1]].add(path[: fork + 1])
    return graph


def main() -> None:
    for root in sys.argv[1:]:
        try:
            graphlib.TopologicalSorter(imports(Path(root))).prepare()
        except graphlib.CycleError as error:
            sys.exit(f"{root}: " + " is imported by ".join("::".join(module) for module in error.args[1]))


if __name__ == "__main__":
    main()
