"""The network on its hosts, its scenarios, and an archive of what each host needs."""

import json
import random
import shutil
import subprocess
import tarfile
import tomllib
from pathlib import Path
from typing import Any

Table = dict[str, Any]
DOWN_S = 3


def write_toml(path: Path, **values: Any) -> None:
    def inline(table: Table) -> str:
        return "  { " + ", ".join(f"{key} = {json.dumps(value)}" for key, value in table.items()) + " },\n"

    lines = (f"{key} = [\n{''.join(map(inline, it))}]" if isinstance(it, list) else f"{key} = {json.dumps(it)}" for key, it in values.items())
    path.write_text("\n".join(lines) + "\n")


def prepare(
    folder: Path, firsts: list[str], seconds: list[str], relays: list[str], links: list[str], loads: list[str],
    source: Path, load: float, crowd: int, hot: float, duration_s: int, seed: int,
) -> None:  # fmt: skip
    """Makes the folder that every host gets."""
    folder.mkdir(parents=True)
    traffic = (scenario := tomllib.loads(source.read_text()))["traffic"]
    network, draws = tomllib.loads((source.parent / scenario["network"]).read_text()), random.Random(seed)
    sites = [it for it in network["node"] if not it.get("relay_only")]
    for site, first, second in zip(sites, firsts, seconds, strict=True):
        site.update(host=first, standby_host=second)
    for relay, host in zip((it for it in network["node"] if it.get("relay_only")), relays, strict=True):
        relay.update(host=host)
    weights = [hot if draws.random() < 0.1 else 1 for _ in traffic]
    mean = sum(weight * flow["pairs"] for weight, flow in zip(weights, traffic, strict=True)) / sum(flow["pairs"] for flow in traffic)
    for weight, flow in zip(weights, traffic, strict=True):
        flow["rekey_hz"] = flow.get("rekey_hz", 1) * load * weight / mean / crowd
        flow["pairs"] *= crowd
    for link in network["link"]:
        # The links were laid out for even traffic.
        link["kbps"] *= load * (1 if hot == 1 else 2)
    write_toml(folder / "network.toml", **network)

    gap_s = (duration_s - 10) / len(sites)
    in_turn = [(round(5 + place * gap_s, 3), site) for place, site in enumerate(draws.sample(sites, len(sites)))]
    at_once = [(at_s, site) for at_s in range(10, duration_s - 5, 20) for site in sites]
    cases = {"steady": list[Table]()}
    for kind in "kill", "pause":
        for how, struck in ("in-turn", in_turn), ("at-once", at_once):
            cases[f"{kind}-{how}"] = [{"at_s": at_s, "kind": f"node-{kind}", "node": site["name"], "for_s": DOWN_S} for at_s, site in struck]
    for name, faults in cases.items():
        write_toml(folder / f"{name}.toml", **scenario | {"network": "network.toml", "seed": seed, "duration_s": duration_s, "fault": faults})

    net = folder / "net"
    subprocess.run(["keybraid", "bundle", "--scenario", folder / "steady.toml", "--dir", net, "--link-hosts", ",".join(links)], check=True)
    rows = [line.split("\t") for line in (net / "bundles.tsv").read_text().splitlines()]
    bundles = {host: bundle for host, kind, bundle in rows if kind in ("node", "links")}
    with tarfile.open(folder / "bundles.tar.xz", "w:xz") as archive:
        for bundle in bundles.values():
            archive.add(net / bundle, bundle)
    shutil.make_archive(str(folder / "load"), "gztar", net, "load")
    shutil.rmtree(net)
    # Whom each host times its line to: a site's machines each other, and any other host some site.
    partners = dict(zip(firsts + seconds, seconds + firsts, strict=True))
    peers = {host: partners.get(host) or draws.choice(firsts) for host in firsts + seconds + relays + links + loads}
    (folder / "plan.json").write_text(json.dumps({"bundles": bundles, "loads": loads, "peers": peers}))
    key = "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", folder / "bare.key"
    subprocess.run(["openssl", "req", "-x509", *key, "-subj", "/CN=bare", "-out", folder / "bare.pem"], check=True, capture_output=True)
