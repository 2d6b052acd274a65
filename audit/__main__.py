"""The audit's commands. Exits with 1 if a promise was broken."""

import argparse
import asyncio
import contextlib
import random
import resource
import shutil
import signal
import socket
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from audit import beacon, operate, plan, probing, recorder
from audit.cluster import Cluster, urls
from audit.recorder import Window
from audit.report import judge

ROOT = Path(__file__).resolve().parent.parent


def job(chosen: dict[str, Any], net: Path, folder: Path, local: bool) -> recorder.Job:
    pairs, known = plan.pairs(chosen), urls(net)
    homes: dict[str, str] = {}
    for pair in pairs:
        homes |= {pair.master: pair.source, pair.slave: pair.target}
        homes |= {plan.outsider(node): node for node in (pair.source, pair.target)}
    start, turns = time.time() + chosen["head_start_s"], chosen["duration_s"]
    moves, copies = {}, []
    for step in plan.steps(chosen, "move"):
        at = start + step["at_s"]
        moves[step["app"]] = Window(step["node"], at, at + recorder.UNDECIDED_S)
    for step in plan.steps(chosen, "second-copy"):
        name, at = step["of"] + plan.COPY, start + step["at_s"]
        known[name] = f"{known[step['of']].rsplit(':', 1)[0]}:{step['port']}"
        copies.append(Window(name, at, at + step["for_s"]))
    print(f"{len(pairs)} pairs, for {turns} s from {start:.1f}; record in {folder}")
    return recorder.Job(
        pairs=pairs,
        links=plan.links(chosen),
        net=net,
        urls=known,
        homes=homes,
        moves=moves,
        copies=copies,
        plain=chosen.get("plain", False),
        folder=folder,
        seed=chosen["seed"],
        start=start,
        turns=turns,
        shares_disk=local,
    )


def free_port() -> int:
    """One below the range from which the kernel gives connections theirs."""
    while True:
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port := random.randrange(10_000, 14_000)))
            return port


async def record_remotely(chosen: dict[str, Any], args: argparse.Namespace) -> None:
    load = job(chosen, args.dir, args.folder, local=False)
    work = [recorder.record(load, args.shard, args.shards)]
    if args.shard == 0:
        work.append(operate.admin(args.keybraid, chosen, load))
    await asyncio.gather(*work)


async def run(chosen: dict[str, Any], cluster: Cluster) -> None:
    (cluster.folder / "network.toml").write_text(plan.network_text(chosen))
    try:
        # The first start only writes the configuration that the proxy is added to.
        await cluster.up()
        cluster.stop()
        await cluster.reroute(chosen["fault"])
        await cluster.up()
        for step in plan.steps(chosen, "second-copy"):
            step["port"] = free_port()
        load = job(chosen, cluster.dir, cluster.folder, local=True)
        faults = [
            cluster.inject(fault, load.start)
            for fault in chosen["fault"]
            if fault["kind"] not in operate.KINDS
        ]
        faults.append(operate.admin(cluster.keybraid, chosen, load))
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
    probe.add_argument("--only", nargs="+", choices=probing.NAMES, default=[])
    network = commands.add_parser("network", help="print a network file for `bundle`")
    remote = commands.add_parser("record", help="record against a deployed cluster")
    check = commands.add_parser("check", help="check a record")
    for command in local, network, remote:
        command.add_argument("plan", help="a name in audit/plans, or a file")
    for command in local, check:
        command.add_argument("--timed", action="store_true", help="fail on a miss too")
    copy = commands.add_parser("copy", help="run a second copy of a running machine")
    copy.add_argument("--bundle", type=Path, required=True, help="with its data folder")
    copy.add_argument("--port", type=int, required=True, help="as in the plan")
    copy.add_argument("--seconds", type=float, required=True)
    for command in local, probe, remote, copy:
        built = ROOT / "target/release/keybraid"
        command.add_argument(
            "--keybraid", type=lambda p: Path(p).resolve(), default=built
        )
    for command in local, probe:
        command.add_argument("--keep", action="store_true", help="keep what passes too")
    remote.add_argument("--dir", type=Path, required=True, help="what `bundle` made")
    remote.add_argument("--duration", type=int, help="seconds; by default the plan's")
    remote.add_argument("--shard", type=int, default=0, help="this machine's, from 0")
    remote.add_argument("--shards", type=int, default=1, help="recording machines")
    signs = commands.add_parser("beacon", help="send signs of life from a machine")
    signs.add_argument("--host", required=True, help="this machine")
    signs.add_argument("--peers", nargs="+", required=True, help="all that run beacons")
    signs.add_argument("--listener", required=True, help="where `listen` runs")
    signs.add_argument("--nodes", nargs="*", default=[], help="as NODE or NODE.standby")
    signs.add_argument("--disk", choices=["kept", "old", "empty"], default="kept")
    signs.add_argument(
        "--copied", type=float, default=0, help="an old disk's Unix time"
    )
    listen = commands.add_parser("listen", help="record beacons, until stopped")
    for command in remote, check, listen, copy:
        command.add_argument("folder", type=Path, help="the record's folder")
    return parser.parse_args()


def read_plan(name: str) -> dict[str, Any]:
    named = ROOT / "audit/plans" / f"{name}.toml"
    return plan.load(named if named.exists() else Path(name))


def on_this_machine(args: argparse.Namespace, folder: Path) -> bool:
    if args.command == "probe":
        print(f"Networks in {folder}")
        return asyncio.run(probing.run(args.keybraid, folder, args.only))
    cluster = Cluster(args.keybraid, folder)
    asyncio.run(run(read_plan(args.plan), cluster))
    files = {
        name: [Path(node["log"]), *Path(node["data"]).iterdir()]
        for name, node in cluster.nodes.items()
    }
    for name, node in cluster.nodes.items():
        shutil.copy(node["log"], folder / f"{name}.log")
    return judge(folder, files, args.timed)


def main() -> bool:
    args, held = arguments(), True
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    if args.command == "check":
        held = judge(args.folder, {}, args.timed)
    elif args.command == "beacon":
        beacon.send(
            args.host, args.peers, args.listener, args.nodes, args.disk, args.copied
        )
    elif args.command == "listen":
        beacon.listen(args.folder)
    elif args.command == "network":
        print(plan.network_text(read_plan(args.plan)), end="")
    elif args.command == "record":
        args.folder.mkdir(parents=True, exist_ok=True)
        chosen = read_plan(args.plan)
        chosen["duration_s"] = args.duration or chosen["duration_s"]
        asyncio.run(record_remotely(chosen, args))
    elif args.command == "copy":
        asyncio.run(
            operate.second_copy(
                args.keybraid, args.bundle, args.port, args.seconds, args.folder
            )
        )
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
