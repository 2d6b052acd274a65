#!/usr/bin/env python3
"""Prints a CycloneDX bill of the crates that `keybraid` and `keybraidd` are made of. Arguments go to `cargo tree`."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path
from urllib.parse import quote

REPO = Path(__file__).resolve().parent.parent
TREE = ["cargo", "tree", "--locked", "-p", "keybraid", "--edges", "normal", "--prefix", "depth"]


def main() -> None:
    tree = subprocess.check_output([*TREE, "--format", "|{p}|{l}|{r}|", *sys.argv[1:]], cwd=REPO, text=True)
    locked = tomllib.loads((REPO / "Cargo.lock").read_text())["package"]
    checksums = {(crate["name"], crate["version"]): crate.get("checksum") for crate in locked}
    components: dict[str, dict[str, object]] = {}
    needs: dict[str, set[str]] = {}
    above: list[str] = []
    for line in tree.splitlines():
        depth, package, licence, repository, _ = line.split("|")
        name, version = package.split()[0], package.split()[1].removeprefix("v")
        ref = f"{name}@{version}"
        component: dict[str, object] = {"type": "library", "bom-ref": ref, "name": name, "version": version}
        # Old crates separate their alternatives with a slash.
        component["licenses"] = [{"expression": " OR ".join(part.strip() for part in licence.split("/"))}]
        # Our own are in no registry.
        if checksum := checksums[name, version]:
            component["purl"] = f"pkg:cargo/{name}@{quote(version)}"
            component["hashes"] = [{"alg": "SHA-256", "content": checksum}]
        if repository:
            component["externalReferences"] = [{"type": "vcs", "url": repository}]
        components[ref] = component
        needs.setdefault(ref, set())
        above[int(depth) :] = [ref]
        if len(above) > 1:
            needs[above[-2]].add(ref)
    bill = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.5",
        "version": 1,
        "metadata": {"component": components.pop(above[0]) | {"type": "application"}},
        "components": [components[ref] for ref in sorted(components)],
        "dependencies": [{"ref": ref, "dependsOn": sorted(needs[ref])} for ref in sorted(needs)],
    }
    print(json.dumps(bill, indent=1))


if __name__ == "__main__":
    main()
