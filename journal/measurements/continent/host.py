"""One host: its bundles and faults, a share of its region's pairs, and a watch on editions and on the machine itself."""

import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .prepare import Plan, keybraid

ECHO_PORT = 14000
NUMBER = re.compile(rb'"number\\?": ?(\d+)')


def keep(work: Callable[[], object], pause_s: float) -> None:
    def repeat() -> None:
        while True:
            work()
            time.sleep(pause_s)

    threading.Thread(target=repeat, daemon=True).start()


class Editions:
    """When each machine's files first held each edition. A node puts it in force as soon as those are synced."""

    def __init__(self, bundles: list[Path], start: float) -> None:
        self.files = [(bundle.name, str(bundle / name)) for bundle in bundles for name in ("deltas.jsonl", "edition.json")]
        self.start, self.seen = start, dict[str, tuple[int, int]]()
        self.reached: dict[str, list[tuple[int, int]]] = {bundle.name: [] for bundle in bundles}

    def look(self) -> None:
        for machine, path in self.files:
            with suppress(FileNotFoundError):
                now, (inode, size) = os.stat(path), self.seen.get(path, (0, 0))
                if (now.st_ino, now.st_size) == (inode, size):
                    continue
                self.seen[path] = now.st_ino, now.st_size
                with open(path, "rb") as file:
                    file.seek(max(0, size - 20) if now.st_ino == inode and now.st_size > size else 0)
                    number = max(map(int, NUMBER.findall(file.read())), default=0)
                self.reached[machine].append((number, round(1e3 * (time.time() - self.start))))


class Machine:
    """Each second's longest sleep, sync and echo from the next host in ms, and the kernel's count of CPU time."""

    def __init__(self, folder: Path, name: str, neighbour: str, start: float) -> None:
        self.start, self.longest, self.cpu = start, dict[str, dict[int, int]](), dict[int, list[int]]()
        server, client = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        server.bind((name if name.startswith("127.") else "", ECHO_PORT))
        client.settimeout(1)
        address, file = (socket.gethostbyname(neighbour), ECHO_PORT), os.open(folder / f"sync-{name}", os.O_WRONLY | os.O_CREAT)

        def echo() -> None:
            client.sendto(word := os.urandom(8), address)
            with suppress(TimeoutError):
                while client.recv(8) != word:
                    pass

        def sync() -> None:
            os.pwrite(file, os.urandom(512), 0)
            os.fdatasync(file)

        keep(lambda: server.sendto(*server.recvfrom(8)), 0)
        keep(lambda: self.cpu.update({self.second(): list(map(int, Path("/proc/stat").read_text().split()[1:9]))}), 1)
        for kind, work in ("sleep", lambda: time.sleep(0.01)), ("sync", sync), ("echo", echo):
            self.watch(kind, work)

    def second(self) -> int:
        return int((time.time() - self.start) // 1)

    def watch(self, kind: str, work: Callable[[], None]) -> None:
        longest = self.longest.setdefault(kind, {})

        def timed() -> None:
            began, second = time.monotonic(), self.second()
            work()
            longest[second] = max(longest.get(second, 0), round(1e3 * (time.monotonic() - began)))

        keep(timed, 0 if kind == "sleep" else 0.04)


def take_part(folder: Path, results: Path, start: float, name: str) -> None:
    """Runs one host to the end, and leaves NAME.tar.xz among the results."""
    plan, net, own = Plan.read(folder), folder / "net", folder / "results" / name
    own.mkdir(parents=True)
    hosts, sites = next(region for region in zip(plan.regions, plan.sites, strict=True) if name in region[0])
    rows = [line.split("\t") for line in (net / "bundles.tsv").read_text().splitlines()]
    bundles = [net / bundle for host, kind, bundle in rows if (host, kind) == (name, "node")]
    editions, machine = Editions(bundles, start), Machine(folder, name, hosts[hosts.index(name) - 1], start)
    keep(editions.look, 0.02)

    def begin(command: str, *more: object) -> subprocess.Popen[bytes]:
        words = keybraid(command, folder / "scenario.toml", "--standbys", "--start-at", start, *more)
        return subprocess.Popen(words, stdout=(own / f"{command}.txt").open("w"), stderr=subprocess.STDOUT)

    drill = begin("drill", "--dir", net, "--host", name)
    time.sleep((start - time.time()) / 2)
    share = "--masters-at", ",".join(sites), "--shard", f"{hosts.index(name)}/{len(hosts)}"
    begin("load", "--kit", net / "load", *share, "--threads", 3, "--history", own / "history.csv").wait()
    usage = subprocess.run(["ps", "-o", "rss,times,etimes,args", "--ppid", str(drill.pid)], capture_output=True, check=False)
    (own / "processes.txt").write_bytes(usage.stdout)
    drill.wait()
    (own / "editions.json").write_text(json.dumps(editions.reached))
    (own / "machine.json").write_text(json.dumps({"cpu": machine.cpu} | machine.longest))
    with (own / "logs.txt").open("w") as logs:
        for bundle in bundles:
            kinds = Counter[str]()
            for line in (bundle / "node.log").open():
                kinds[kind := re.sub(r"\d+", "", line)] += 1
                if kinds[kind] <= 500:
                    logs.write(f"{bundle.name} {line}")
    shutil.make_archive(str(results / name), "xztar", own.parent, name)
