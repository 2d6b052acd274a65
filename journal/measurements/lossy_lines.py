#!/usr/bin/env python3
"""Runs a drill in a network namespace of its own, where the kernel drops and rations the packets between nodes.

    lossy_lines.py [--loss PERCENT] [--mbit-s RATE] -- keybraid drill SCENARIO ...

Applications and link devices are spared. The rate is for all that comes to one machine's port, and again for all that leaves it.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def peer_ports(folder: Path) -> list[str]:
    settings = "".join(path.read_text() for path in folder.rglob("node.toml"))
    return re.findall(r'^peer_listen = ".*:(\d+)"', settings, re.MULTILINE)


def rules(ports: list[str], loss: float, mbit_s: float | None) -> str:
    lines = []
    for way in ("sport", "dport"):
        lines.append(f"tcp {way} {{ {', '.join(ports)} }} numgen random mod 10000 < {round(100 * loss)} counter drop")
        if mbit_s:
            rate = f"limit rate over {round(125 * mbit_s)} kbytes/second burst 64 kbytes"
            lines += [f"tcp {way} {port} {rate} drop" for port in ports]
    body = "\n".join(lines)
    return f"table inet lines {{\nchain input {{\ntype filter hook input priority 0\n{body}\n}}\n}}\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=float, default=0)
    parser.add_argument("--mbit-s", type=float)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    if not args.inside:
        os.execvp("unshare", ["unshare", "-Urn", sys.executable, __file__, "--inside", *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    with tempfile.TemporaryDirectory() as parent:
        folder = Path(parent) / "net"
        drill = subprocess.Popen([*args.command, "--dir", folder])
        while drill.poll() is None and not any(folder.rglob("cluster.json")):
            time.sleep(0.1)
        if drill.poll() is None:
            subprocess.run(["nft", "-f", "-"], input=rules(peer_ports(folder), args.loss, args.mbit_s), text=True, check=True)
            drill.wait()
            table = subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True, check=True).stdout
            print("The kernel lost", sum(map(int, re.findall(r"packets (\d+)", table))), "packets at random.")
        return drill.returncode


if __name__ == "__main__":
    sys.exit(main())
