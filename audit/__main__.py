"""The audit's commands. Exits with 1 if a promise was broken."""

import argparse
import asyncio
import resource
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from audit import beacon, plan, probing, recorder
from audit.cluster import Cluster, deployed_identities
from audit.report import judge

ROOT = Path(__file__).resolve().parent.parent


def job(chosen: dict[str, Any], net: Path, folder: Path, local: bool) -> recorder.Job:
    pairs = plan.pairs(chosen)
    apps: dict[str, str] = {}
    for pair in pairs:
        apps |= {pair.master: pair.source, pair.slave: pair.target}
        apps |= {plan.outsider(node): node for node in (pair.source, pair.target)}
    start = time.time() + chosen["head_start_s"]
    turns, identities = chosen["duration_s"], deployed_identities(net, apps)
    print(f"{len(pairs)} pairs, for {turns} s from {start:.1f}; record in {folder}")
    links, seed = plan.links(chosen), chosen["seed"]
    return recorder.Job(pairs, links, identities, folder, seed, start, turns, local)


async def run(chosen: dict[str, Any], cluster: Cluster) -> None:
    (cluster.folder / "network.toml").write_text(plan.network_text(chosen))
    try:
        # The first start only writes the configuration that the proxy is added to.
        await cluster.up()
        cluster.stop()
        await cluster.reroute(chosen["fault"])
        await cluster.up()
        load = job(chosen, cluster.dir, cluster.folder, local=True)
        faults = [cluster.inject(fault, load.start) for fault in chosen["fault"]]
        await asyncio.gather(recorder.record(load), *faults)
    finally:
        cluster.stop()


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser(
        "run", help="start a cluster, break it, record and check"
    )
    probe = commands.add_parser("probe", help="try expiry, quotas, revocation and more")
    network = commands.add_parser("network", help="print a network file for `bundle`")
    remote = commands.add_parser("record", help="record against a deployed cluster")
    check = commands.add_parser("check", help="check a record")
    for command in local, network, remote:
        command.add_argument("plan", help="a name in audit/plans, or a file")
    for command in local, check:
        command.add_argument("--timed", action="store_true", help="fail on a miss too")
    for command in local, probe:
        built = ROOT / "target/release/keybraid"
        command.add_argument("--keybraid", type=Path, default=built)
        command.add_argument("--keep", action="store_true", help="keep what passes too")
    remote.add_argument("--dir", type=Path, required=True, help="what `bundle` made")
    remote.add_argument("--duration", type=int, help="seconds; by default the plan's")
    remote.add_argument("--shard", type=int, default=0, help="this machine's, from 0")
    remote.add_argument("--shards", type=int, default=1, help="recording machines")
    signs = commands.add_parser("beacon", help="send signs of life from a machine")
    signs.add_argument("--host", required=True, help="this machine")
    signs.add_argument("--peers", nargs="+", required=True, help="all that run beacons")
    signs.add_argument("--listener", required=True, help="where `listen` runs")
    signs.add_argument("--nodes", nargs="*", default=[], help="none for the simulator")
    signs.add_argument("--disk", choices=["kept", "old", "empty"], default="kept")
    listen = commands.add_parser("listen", help="record beacons, until stopped")
    for command in remote, check, listen:
        command.add_argument("folder", type=Path, help="the record's folder")
    return parser.parse_args()


def read_plan(name: str) -> dict[str, Any]:
    named = ROOT / "audit/plans" / f"{name}.toml"
    return plan.load(named if named.exists() else Path(name))


def on_this_machine(args: argparse.Namespace, folder: Path) -> bool:
    if args.command == "probe":
        print(f"Networks in {folder}")
        return asyncio.run(probing.run(args.keybraid.resolve(), folder))
    cluster = Cluster(args.keybraid.resolve(), folder)
    asyncio.run(run(read_plan(args.plan), cluster))
    files = {
        name: [Path(node["log"]), *Path(node["data"]).iterdir()]
        for name, node in cluster.nodes.items()
    }
    return judge(folder, files, args.timed)


def main() -> bool:
    args, held = arguments(), True
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    if args.command == "check":
        held = judge(args.folder, {}, args.timed)
    elif args.command == "beacon":
        beacon.send(args.host, args.peers, args.listener, args.nodes, args.disk)
    elif args.command == "listen":
        beacon.listen(args.folder)
    elif args.command == "network":
        print(plan.network_text(read_plan(args.plan)), end="")
    elif args.command == "record":
        args.folder.mkdir(parents=True, exist_ok=True)
        chosen = read_plan(args.plan)
        chosen["duration_s"] = args.duration or chosen["duration_s"]
        load = job(chosen, args.dir, args.folder, local=False)
        asyncio.run(recorder.record(load, args.shard, args.shards))
    else:
        # /tmp is often in memory, where a sync costs nothing.
        folder = Path(tempfile.mkdtemp(prefix="keybraid-audit-", dir="/var/tmp"))
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        held = on_this_machine(args, folder)
        if held and not args.keep:
            shutil.rmtree(folder)
    return held


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
