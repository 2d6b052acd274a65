"""What changes cost four real nodes: python3 -m journal.measurements.large_directory APPLICATIONS [SECONDS]

Each application has a certificate and a key of its own, so a million need 9 GB under TMPDIR. Changes stream in for SECONDS.
"""

import json
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from bugs.rig import Background, Net, Shape, links, now
from bugs.rig.client import rekey
from bugs.rig.net import BASE_PORT
from bugs.rig.tools import KEYBRAID, keybraid, must, wait_for

RATE = 100


def create(net: Net, count: int) -> None:
    apps = {node: [f"application-{number:07}" for number in range(place, count, 4)] for place, node in enumerate("abcd")}
    for node, name in zip("abd", ["alice", "bob", "dora"], strict=True):
        apps[node].append(name)
    net.file.write_text(Shape(apps, links("a-b b-c c-d d-a", 100)).text(net.new_host))
    began = now()
    must(keybraid("bundle", net.file, "--dir", net.dir, "--base-port", BASE_PORT, "--link-hosts", net.new_host(), timeout=1200))
    report(f"bundle: {now() - began:.1f} s")


def report(*words: object) -> None:
    """The rig logs each command on standard output."""
    print(*words, file=sys.stderr)


def timed(net: Net, *words: object) -> float:
    began = now()
    net.must(*words, timeout=600)
    return now() - began


def cpu_s(net: Net) -> float:
    fields = Path(f"/proc/{net['d'].pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def memory(net: Net) -> str:
    status = Path(f"/proc/{net['d'].pid}/status").read_text()
    return ", ".join(f"{name} {int(kb) // 1024} MiB" for name, kb in re.findall(r"Vm(RSS|HWM):\s*(\d+)", status))


def enrol(net: Net, prefix: str) -> None:
    times = [timed(net, "enrol", f"{prefix}-{number}", "--node", "a") for number in range(21)]
    report(f"one enrol: median {statistics.median(times) * 1000:.0f} ms, beside {log_bytes(net)} bytes of deltas")


def log_bytes(net: Net) -> int:
    log = net["d"].folder / "deltas.jsonl"
    return log.stat().st_size if log.exists() else 0


def stream(net: Net, count: int, seconds: int) -> None:
    """Of every ten changes, one is a move, two are revocations and the rest enrolments."""
    batch = subprocess.Popen([KEYBRAID, "admin", "--dir", net.dir, "batch", "-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    assert batch.stdin
    began = now()
    for number in range(RATE * seconds):
        old = f"application-{(number // 10 * 3 + number % 10) * 7919 % count:07}"
        lines = [f"move {old} --node {'ccd'[number % 3]}", f"revoke {old}", f"revoke {old}", f"enrol new-{number} --node {'abcd'[number % 4]}"]
        batch.stdin.write(lines[min(number % 10, 3)].encode() + b"\n")
        batch.stdin.flush()
        time.sleep(max(0, began + number / RATE - now()))
    batch.stdin.close()
    report(f"the stream ended with {batch.wait()}, {now() - began - seconds:.1f} s after its last line was due")


def under_load(net: Net, count: int, seconds: int) -> None:
    alice, bob, dora = (net.client(*each) for each in [("alice", "a"), ("bob", "b"), ("dora", "d")])
    wait_for("key", lambda: rekey(alice, bob) == "ok")
    with (
        Background(40, lambda: rekey(alice, bob)) as rekeys,
        Background(20, lambda: dora.call("nobody", "enc_keys").outcome) as denials,
    ):
        before = cpu_s(net)
        time.sleep(10)
        idle, before, size, began = (cpu_s(net) - before) / 10, cpu_s(net), log_bytes(net), now()
        stream(net, count, seconds)
        spent, changes = cpu_s(net) - before - idle * (now() - began), RATE * seconds
    report(f"each change: {spent * 1000 / changes:.2f} ms of CPU, {(log_bytes(net) - size) // changes} bytes of delta")
    for name, calls, good in ("rekeys", rekeys.since(began), "ok"), ("denials", denials.since(began), "400"):
        missed = Counter(call.outcome for call in calls if not call.outcome.startswith(good) or call.took > 0.2)
        report(f"{name}: {missed.total()} of {len(calls)} missed {json.dumps(missed)}, longest {max(it.took for it in calls) * 1000:.0f} ms")


def revoke_during(net: Net, *words: str) -> None:
    """While the command makes a whole edition, an application at d is revoked every second."""
    names = [f"brief-{time.time_ns()}-{number}" for number in range(120)]
    net.must("batch", "-", input="".join(f"enrol {name} --node d\n" for name in names))
    admin: list[str | Path] = [KEYBRAID, "admin", "--dir", net.dir]
    began, before, waits = now(), cpu_s(net), []
    commands = [subprocess.Popen([*admin, *words], stdout=subprocess.DEVNULL)]
    while commands[0].poll() is None:
        client = net.client(names.pop(), "d")
        wait_for("service", lambda: client.call("alice", "status").status == 200)  # noqa: B023
        asked = now()
        commands.append(subprocess.Popen([*admin, "revoke", client.app], stdout=subprocess.DEVNULL))
        while client.call("alice", "status").status == 200:
            time.sleep(0.01)
        waits.append(now() - asked)
        time.sleep(max(0, asked + 1 - now()))
    report(f"a whole edition: {now() - began:.1f} s, with {cpu_s(net) - before:.1f} s of a node's CPU;", memory(net))
    report(f"{len(waits)} revocations in it held after a median of {statistics.median(waits):.2f} s, and at most {max(waits):.2f} s")
    print("each:", *(f"{wait:.2f}" for wait in waits))
    report("the commands ended with", dict(Counter(command.wait() for command in commands)), memory(net))


def measure(net: Net, count: int, seconds: int = 30) -> None:
    net.install_all()
    report("started:", memory(net))
    enrol(net, "early")
    under_load(net, count, seconds)
    report("running:", memory(net))
    enrol(net, "late")
    net.stop("d")
    began = now()
    net.start("d")
    net.settle("d")
    report(f"ready {now() - began:.1f} s after a start:", memory(net))
    revoke_during(net, "sync")


if __name__ == "__main__":
    with Net() as network:
        try:
            create(network, int(sys.argv[1]))
            measure(network, *map(int, sys.argv[1:]))
        finally:
            shutil.rmtree(network.root)
