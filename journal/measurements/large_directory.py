"""What a change costs four real nodes with this many applications: python3 -m journal.measurements.large_directory COUNT

Each has its line and the record of its key, as after `enrol`. Their certificates are not made, since no node holds those.
"""

import json
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

from bugs.rig import Background, Net, Shape, bundle, links, now
from bugs.rig.client import rekey
from bugs.rig.tools import KEYBRAID

RATE, STREAM_S = 100, 30


def fill(net: Net, count: int) -> None:
    names = [f"application-{number:07}" for number in range(count)]
    with (net.dir / "applications.jsonl").open("a") as file:
        file.writelines(f'{{"name":"{name}","node":"{"abcd"[number % 4]}"}}\n' for number, name in enumerate(names))
    inventory = json.loads((net.dir / "inventory.json").read_text())
    inventory["keys"]["applications"] |= {name: {f"{number:016x}": 0} for number, name in enumerate(names)}
    (net.dir / "inventory.json").write_text(json.dumps(inventory))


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


def stream(net: Net, count: int) -> None:
    """Of every ten changes, one is a move, two are revocations and the rest enrolments."""
    batch = subprocess.Popen([KEYBRAID, "admin", "--dir", net.dir, "batch", "-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    assert batch.stdin
    began = now()
    for number in range(RATE * STREAM_S):
        old = f"application-{(number // 10 * 3 + number % 10) * (count // 1000):07}"
        lines = [f"move {old} --node c", f"revoke {old}", f"revoke {old}", f"enrol new-{number} --node {'abcd'[number % 4]}"]
        batch.stdin.write(lines[min(number % 10, 3)].encode() + b"\n")
        batch.stdin.flush()
        time.sleep(max(0, began + number / RATE - now()))
    batch.stdin.close()
    print(f"the stream ended with {batch.wait()}, {now() - began - STREAM_S:.1f} s after its last line")


def measure(count: int) -> None:
    with bundle(Shape({"a": ["alice"], "b": ["bob"], "c": [], "d": ["dora"]}, links("a-b b-c c-d d-a", 100))) as net:
        fill(net, count)
        print(f"a whole edition, offline: {timed(net, '--offline', 'sync'):.1f} s")
        net.install_all()
        log = net["d"].folder / "deltas.jsonl"
        times = [timed(net, "enrol", f"single-{number}", "--node", "a") for number in range(21)]
        size = log.stat().st_size if log.exists() else 0
        print(f"one enrol: median {statistics.median(times) * 1000:.0f} ms, {size // 21} bytes of delta")

        alice, bob, dora = (net.client(name) for name in ("alice", "bob", "dora"))
        with (
            Background(40, lambda: rekey(alice, bob)) as rekeys,
            Background(20, lambda: dora.call("nobody", "enc_keys").outcome) as denials,
        ):
            before = cpu_s(net)
            time.sleep(10)
            idle, before, began = (cpu_s(net) - before) / 10, cpu_s(net), now()
            stream(net, count)
            spent = cpu_s(net) - before - idle * (now() - began)
        size = (log.stat().st_size if log.exists() else 0) - size
        print(f"each change: {spent * 1000 / RATE / STREAM_S:.2f} ms of CPU, {size // RATE // STREAM_S} bytes of delta")
        for name, calls, good in ("rekeys", rekeys.since(began), "ok"), ("denials", denials.since(began), "400"):
            missed = [call.outcome for call in calls if not call.outcome.startswith(good) or call.took > 0.2]
            print(f"{name}: {len(missed)} of {len(calls)} missed {set(missed)}, longest {max(it.took for it in calls) * 1000:.0f} ms")
        print("running:", memory(net))
        net.stop("d")
        began = now()
        net.start("d")
        net.settle("d")
        print(f"ready {now() - began:.1f} s after a start:", memory(net))
        print(f"a whole edition, sent: {timed(net, 'sync'):.1f} s;", memory(net))


if __name__ == "__main__":
    measure(int(sys.argv[1]))
