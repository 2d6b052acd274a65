"""Reads a plan, which is a scenario file, and enrols its pairs in a network file."""

import json
import tomllib
from pathlib import Path
from typing import Any, NamedTuple

# A node's first machine has the node's name. These endings name the others.
STANDBY, COPY = ".standby", ".copy"


class Pair(NamedTuple):
    """Two applications, named after the pair's number, and their nodes."""

    number: int
    source: str
    target: str

    @property
    def master(self) -> str:
        return f"master-{self.number}"

    @property
    def slave(self) -> str:
        return f"slave-{self.number}"


class Link(NamedTuple):
    a: str
    b: str
    kbps: float


def outsider(node: str) -> str:
    """An enrolled application that belongs to no pair."""
    return f"outsider-{node}"


def node_of(machine: str) -> str:
    return machine.removesuffix(COPY).removesuffix(STANDBY)


def load(path: Path) -> dict[str, Any]:
    """The plan with its bases merged in, and its network parsed."""
    plan = tomllib.loads(path.read_text("utf-8-sig"))
    if "network" in plan:
        plan["network"] = load(path.parent / plan["network"])
    return load(path.parent / plan["base"]) | plan if "base" in plan else plan


def pairs(plan: dict[str, Any]) -> list[Pair]:
    ends = [(t["from"], t["to"]) for t in plan["traffic"] for _ in range(t["pairs"])]
    return [Pair(number, *nodes) for number, nodes in enumerate(ends)]


def links(plan: dict[str, Any]) -> list[Link]:
    rows = plan["network"]["link"]
    return [Link(row["ends"][0], row["ends"][1], row["kbps"]) for row in rows]


def standbys(plan: dict[str, Any]) -> list[str]:
    """The nodes that have a second machine."""
    sites = [n["name"] for n in plan["network"]["node"] if not n.get("relay_only")]
    lone = plan.get("lone", []) if plan.get("standbys") else sites
    return [site for site in sites if site not in lone]


def steps(plan: dict[str, Any], *kinds: str) -> list[dict[str, Any]]:
    return [step for step in plan.get("fault", []) if step["kind"] in kinds]


def network_text(plan: dict[str, Any]) -> str:
    apps: dict[str, list[str]] = {}
    for pair in pairs(plan):
        apps.setdefault(pair.source, [outsider(pair.source)]).append(pair.master)
        apps.setdefault(pair.target, [outsider(pair.target)]).append(pair.slave)
    network = plan["network"]
    paired = standbys(plan)
    nodes = [
        n | {"apps": apps.get(n["name"], []), "standby": n["name"] in paired}
        for n in network["node"]
    ]
    nodes += [
        {"name": f"arbiter-{n}", "at_km": [n, 1], "relay_only": True}
        for n in range(plan.get("arbiters", 0))
    ]
    return toml(nodes, network["link"])


def toml(nodes: list[dict[str, Any]], links: list[dict[str, Any]]) -> str:
    tables = [("node", node) for node in nodes] + [("link", link) for link in links]
    lines = ['name = "audit"']
    for kind, table in tables:
        lines.append(f"[[{kind}]]")
        lines += [f"{key} = {json.dumps(value)}" for key, value in table.items()]
    return "\n".join(lines) + "\n"
