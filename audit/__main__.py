"""The audit's commands. Exits with 1 if a promise was broken."""

import argparse
import asyncio
import gc
import json
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from audit import leaks, mutations, plan, record, recorder, safety, service
from audit.cluster import Cluster, deployed_identities

ROOT = Path(__file__).resolve().parent.parent
EXAMPLES_SHOWN = 2


def job(chosen: dict[str, Any], net: Path, folder: Path) -> recorder.Job:
    pairs = plan.pairs(chosen)
    apps: dict[str, str] = {}
    for pair in pairs:
        apps |= {pair.master: pair.source, pair.slave: pair.target}
        apps |= {plan.outsider(node): node for node in (pair.source, pair.target)}
    start = time.time() + chosen["head_start_s"]
    end, identities = start + chosen["duration_s"], deployed_identities(net, apps)
    print(f"{len(pairs)} pairs, from {start:.1f} to {end:.1f}; record in {folder}")
    return recorder.Job(pairs, identities, folder, chosen["seed"], start, end)


async def run(chosen: dict[str, Any], cluster: Cluster) -> None:
    (cluster.folder / "network.toml").write_text(plan.network_text(chosen))
    try:
        # The first start only writes the configuration that the proxy is added to.
        await cluster.up()
        cluster.stop()
        await cluster.reroute(chosen["fault"])
        await cluster.up()
        load = job(chosen, cluster.dir, cluster.folder)
        faults = [cluster.inject(fault, load.start) for fault in chosen["fault"]]
        await asyncio.gather(recorder.record(load), *faults)
    finally:
        cluster.stop()


def percentiles(waits: list[float]) -> str:
    waits = sorted(waits)
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1} if waits else {}
    return ", ".join(
        f"{name} {waits[int(share * (len(waits) - 1))] * 1000:.1f} ms"
        for name, share in shares.items()
    )


def judge(folder: Path, files: dict[str, list[Path]], timed: bool) -> bool:
    """Prints the report, and returns whether the promises held."""
    gc.disable()  # The record is millions of objects, with no cycles.
    seen = record.read(folder)
    timing = service.check(seen)
    findings = safety.check(seen) + timing.findings
    findings += leaks.check(seen, files) if files else []
    print(f"\n{len(seen.calls)} calls, {timing.outcomes.total()} rekeys")
    for outcome, count in timing.outcomes.most_common():
        print(f"{count:>9}  {outcome}")
    print("Wait of served rekeys that had no excuse:", percentiles(timing.waits))
    print("Time to a refusal:", percentiles(timing.refusal_waits))
    print("Stalls of the machine:", percentiles([b - a for a, b in seen.stalls]))
    for second, causes in sorted(timing.misses.items()):
        print(f"  misses at {second} s: {dict(causes)}")
    with (folder / "findings.jsonl").open("w") as file:
        file.writelines(json.dumps(finding) + "\n" for finding in findings)
    broken = []
    for kind, count in Counter(finding.kind for finding in findings).items():
        print(f"{count:>9}  {kind}")
        if not kind.startswith("allowed"):
            broken.append(kind)
            for finding in [f for f in findings if f.kind == kind][:EXAMPLES_SHOWN]:
                for call in finding.calls[:3] + finding.calls[3:][-2:]:
                    print("     ", tuple(seen.pairs[call.pair]), *call[1:])
    if timed and timing.misses:
        broken.append("misses")
    if not broken:
        planted = mutations.check(seen)
        broken = [f"the check for {kind}" for kind, caught in planted if not caught]
        print(f"Caught {len(planted) - len(broken)} of {len(planted)} planted defects")
    print(f"BROKEN: {', '.join(broken)}" if broken else "No safety promise was broken")
    return not broken


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser(
        "run", help="start a cluster, break it, record and check"
    )
    network = commands.add_parser("network", help="print a network file for `bundle`")
    remote = commands.add_parser("record", help="record against a deployed cluster")
    check = commands.add_parser("check", help="check a record")
    for command in local, network, remote:
        command.add_argument("plan", help="a name in audit/plans, or a file")
    for command in local, check:
        command.add_argument("--timed", action="store_true", help="fail on a miss too")
    local.add_argument(
        "--keybraid", type=Path, default=ROOT / "target/release/keybraid"
    )
    local.add_argument("--keep", action="store_true", help="keep a record that passes")
    remote.add_argument("--dir", type=Path, required=True, help="what `bundle` made")
    remote.add_argument("--duration", type=int, help="seconds; by default the plan's")
    for command in remote, check:
        command.add_argument("folder", type=Path, help="the record's folder")
    return parser.parse_args()


def main() -> bool:
    args = arguments()
    if args.command == "check":
        return judge(args.folder, {}, args.timed)
    named = ROOT / "audit/plans" / f"{args.plan}.toml"
    chosen = plan.load(named if named.exists() else Path(args.plan))
    if args.command == "network":
        print(plan.network_text(chosen), end="")
        return True
    if args.command == "record":
        args.folder.mkdir(parents=True)
        chosen["duration_s"] = args.duration or chosen["duration_s"]
        asyncio.run(recorder.record(job(chosen, args.dir, args.folder)))
        return True
    # /tmp is often in memory, where a sync costs nothing.
    folder = Path(tempfile.mkdtemp(prefix="keybraid-audit-", dir="/var/tmp"))
    cluster = Cluster(args.keybraid.resolve(), folder)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    asyncio.run(run(chosen, cluster))
    files = {
        name: [Path(node["log"]), *Path(node["data"]).iterdir()]
        for name, node in cluster.nodes.items()
    }
    held = judge(folder, files, args.timed)
    if held and not args.keep:
        shutil.rmtree(folder)
    return held


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
