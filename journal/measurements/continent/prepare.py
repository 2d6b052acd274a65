"""The scenario, its faults and its bundles."""

import json
import random
import subprocess
import tomllib
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path

# A directory of this many applications changes by deltas.
LARGE = 10_000
DOWN_S = 5
# A node is not struck again this soon, or both its machines could be down.
SPARED_S = 30


@dataclass
class Plan:
    regions: list[list[str]]
    # The nodes of each region that can have applications.
    sites: list[list[str]]
    seconds: int

    @staticmethod
    def read(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()))


def keybraid(*words: object) -> list[str]:
    return ["keybraid", *map(str, words)]


def prepare(folder: Path, regions: list[str], nodes: int, seconds: int, seed: int) -> None:
    """Makes the folder that every host gets."""
    size = "--nodes", nodes, "--pairs", 50 * nodes, "--duration-s", seconds, "--seed", seed
    subprocess.run(keybraid("generate", "continent", *size, "--dir", folder), check=True)
    network = tomllib.loads((folder / "network.toml").read_text())["node"]
    draws, struck = random.Random(seed), list[str]()
    for _ in range(seconds):
        struck.append(draws.choice([it["name"] for it in network if it["name"] not in struck[-SPARED_S:]]))
    kills = (f'{{ at_s = {second + 0.5}, for_s = {DOWN_S}, kind = "node-kill", node = "{node}" }},\n' for second, node in enumerate(struck))
    scenario = folder / "scenario.toml"
    scenario.write_text(scenario.read_text().replace("fault = [", "fault = [\n" + "".join(kills)))

    # The mainland is cut in two, between cities. A small continent has nothing overseas, and is cut in three.
    places = sorted(it["at_km"][0] for it in network if not it.get("relay_only"))
    coast = max(x for x in places if x < 10_000)
    cut = min(((a + b) / 2 for a, b in pairwise(places) if b - a > 100), key=lambda x: abs(x - coast / 2), default=0)
    centres = [cut - 500, cut + 500, places[-1]] if coast < places[-1] else [coast / 6, coast / 2, 5 * coast / 6]
    where = [f"--region={x},0={hosts}" for x, hosts in zip(centres, regions, strict=True)]
    subprocess.run(keybraid("bundle", "--scenario", folder / "scenario.toml", "--standbys", "--dir", folder / "net", *where), check=True)
    if 100 * nodes < LARGE:
        with (folder / "net/applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"idle-{it}", "node": network[0]["name"]}) + "\n" for it in range(LARGE))
        subprocess.run(keybraid("admin", "--dir", folder / "net", "--offline", "sync"), check=True)
    rows = [line.split("\t") for line in (folder / "net/bundles.tsv").read_text().splitlines()]
    host_of, hosts = {Path(bundle).name: host for host, _, bundle in rows}, [region.split(",") for region in regions]
    sites = [[it["name"] for it in network if not it.get("relay_only") and host_of[it["name"]] in region] for region in hosts]
    (folder / "plan.json").write_text(json.dumps(asdict(Plan(hosts, sites, seconds))))
