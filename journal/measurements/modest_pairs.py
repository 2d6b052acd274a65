"""How pairs that ask for little fare in a lasting shortage.

    modest_pairs.py KEYBRAID DIR CASES SEEDS [NAME=VALUE ...]     such as: keybraid /tmp/m grid,halves 1,2 band_s=0.4

Each case is a generated overload, with four kinds of modest pair added: `seldom` ones that have a pair of sites to
themselves and ask every 10 to 120 s, `late` ones like them that begin in mid-rush, `steady` ones that ask every 2 s, and
`lodger` ones that ask every 10 s within a greedy stock. It prints the part of their calls that was refused from 40 s on.
"""

import collections
import csv
import json
import random
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The shape, the supply, the seconds between bursts, and whether the busiest link dies.
CASES = {
    "grid": ("grid", 0.6, 0.1, False),
    "halves": ("halves", 0.5, 0.1, True),
    "mild": ("grid", 0.85, 0.1, False),
    "mesh5": ("mesh", 0.6, 5, False),
    "hub20": ("hub", 0.6, 20, False),
    "halves20": ("halves", 0.6, 20, True),
}
KINDS = {"seldom": 40, "late": 30, "steady": 6, "lodger": 12}
FROM_S, LATE_S, DURATION_S = 40, 90, 180


def write(program: str, folder: Path, case: str, seed: int) -> list[str]:
    """Returns the kind of each added pair, which come first."""
    shape, supply, burst_s, dies = CASES[case]
    options = f"--nodes 16 --pairs 300 --seed {seed} --supply {supply} --duration-s {DURATION_S} --head-start-s 20"
    faults = ["--faults", "cut"] if dies else []
    subprocess.run(
        [program, "generate", shape, *options.split(), *faults, "--dir", folder],
        check=True,
        capture_output=True,
    )
    rng, text = random.Random(seed), (folder / "scenario.toml").read_text()
    nodes = tomllib.loads((folder / "network.toml").read_text())["node"]
    sites = [it["name"] for it in nodes if not it.get("relay_only")]
    busy = [
        (it["from"], it["to"])
        for it in sorted(tomllib.loads(text)["traffic"], key=lambda it: -it["pairs"])
    ]
    idle = [(a, b) for a in sites for b in sites if a != b and (a, b) not in busy]
    rng.shuffle(idle)
    kinds, rows = [], ""
    for kind, count in reversed(KINDS.items()):
        for a, b in (
            busy[:count]
            if kind == "lodger"
            else [idle.pop() for _ in range(min(count, len(idle)))]
        ):
            every_s = {"steady": 2, "lodger": 10}.get(kind) or rng.choice([10, 30, 120])
            start_s = LATE_S if kind == "late" else 0
            rows += f'  {{ from = "{a}", to = "{b}", pairs = 1, rekey_hz = {1 / every_s}, start_s = {start_s} }},\n'
            kinds.append(kind)
    text = text.replace("traffic = [\n", "traffic = [\n" + rows).replace(
        "burst_s = 0.1", f"burst_s = {burst_s}"
    )
    (folder / "modest.toml").write_text(text)
    return kinds


def run(program: str, folder: Path, case: str, seed: int, tuning: list[str]) -> str:
    kinds, history = write(program, folder, case, seed), folder / "history.csv"
    tunes = [word for it in tuning for word in ("--tune", it)]
    ran = subprocess.run(
        [
            program,
            "simulate",
            folder / "modest.toml",
            "--json",
            "--history",
            history,
            *tunes,
        ],
        capture_output=True,
        check=False,
    )
    report = json.loads(ran.stdout)
    asked, refused = collections.Counter[str](), collections.Counter[str]()
    for row in csv.DictReader(history.open()):
        if int(row["pair"]) < len(kinds) and float(row["due_s"]) >= FROM_S:
            asked[kinds[int(row["pair"])]] += 1
            refused[kinds[int(row["pair"])]] += row["outcome"] != "served"
    rekeys = report["rekeys"]
    shares = [
        it["least_fair_share"]["fraction"]
        for it in report["shortages"]
        if it.get("least_fair_share")
    ]
    return (
        f"{case:9}{seed:6} "
        + " ".join(f"{kind} {refused[kind]:3}/{asked[kind]:<3}" for kind in KINDS)
        + f" modest {refused.total() / asked.total():6.2%} served {rekeys['served']:6} missed {rekeys['missed']:5}"
        + f" worst share {min(shares, default=1):4.0%} one path {rekeys['single_path']:5}"
        + f" slow refusals {report['refusals']['over_10_ms']} violations {len(report['violations'])}"
    )


if __name__ == "__main__":
    keybraid, directory, cases, seeds, *tuned = sys.argv[1:]
    runs = [(case, int(seed)) for case in cases.split(",") for seed in seeds.split(",")]
    with ThreadPoolExecutor(4) as pool:
        for line in pool.map(
            lambda it: run(
                keybraid, Path(directory) / f"{it[0]}-{it[1]}", it[0], it[1], tuned
            ),
            runs,
        ):
            print(line, flush=True)
