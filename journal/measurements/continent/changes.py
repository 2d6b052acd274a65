"""The operator: a stream of enrolments, revocations and moves, with some of the revoked calling their nodes meanwhile."""

import http.client
import json
import random
import re
import ssl
import subprocess
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .prepare import Plan, keybraid

# An application is this old before it is moved or revoked.
AGE_S = 20
# How long before and after its revocation one calls.
CALLS_S = -2, 8


def call(net: Path, name: str, urls: list[str], start: float, revoked_s: float) -> list[tuple[float, float, int]]:
    """When each call was sent and answered, and its status, or 0. It asks for `status`, of each machine in turn."""
    tls, calls = ssl.create_default_context(cafile=net / "ca.pem"), list[tuple[float, float, int]]()
    tls.load_cert_chain(net / f"apps/{name}.pem", net / f"apps/{name}.key")
    machines = [http.client.HTTPSConnection(url.removeprefix("https://"), context=tls, timeout=2) for url in urls]
    while (sent_s := time.time() - start) < revoked_s + CALLS_S[1]:
        machine = machines[len(calls) % len(machines)]
        try:
            machine.request("GET", "/api/v1/keys/pair-0-slave/status")
            with machine.getresponse() as reply:
                status, _ = reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            status = 0
            machine.close()
        calls.append((sent_s, time.time() - start, status))
        time.sleep(0.05)
    return calls


def stream(folder: Path, results: Path, start: float, per_s: float) -> None:
    """Changes the directory throughout the run, from a copy of the folder that no host runs."""
    plan, net, draws = Plan.read(folder), folder / "net", random.Random(1)
    urls = {it["name"]: [it["url"], it["standby"]["url"]] for it in json.loads((net / "map.json").read_text())["nodes"] if it.get("standby")}
    sites = list(urls)
    # The first change to a copy would otherwise be a whole edition.
    subprocess.run(keybraid("admin", "--dir", net, "--offline", "sync"), check=True)
    words = keybraid("admin", "--dir", net, "batch", "-")
    batch = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)
    assert batch.stdin and batch.stdout
    threads, output = ThreadPoolExecutor(32), batch.stdout
    said = threads.submit(lambda: [(time.time() - start, line) for line in output])
    enrolled, lines, callers = deque[tuple[float, str, str]](), list[tuple[float, str]](), dict[int, tuple[str, str, float]]()
    for number in range(int(plan.seconds * per_s)):
        at_s, draw, site = number / per_s, draws.random(), draws.choice(sites)
        if draw < 0.6 or not enrolled or enrolled[0][0] > at_s - AGE_S:
            enrolled.append((at_s, f"new-{number}", site))
            lines.append((at_s, f"enrol new-{number} --node {site}"))
            continue
        _, name, home = enrolled.popleft()
        lines.append((at_s, f"revoke {name}" if draw < 0.9 else f"move {name} --node {site}"))
        if draw < 0.9:
            callers.setdefault(int(at_s) + CALLS_S[0], (name, home, at_s))
    calls = {}
    for at_s, line in lines:
        time.sleep(max(0, start + at_s - time.time()))
        batch.stdin.write(line + "\n")
        if (caller := callers.pop(int(at_s), None)) and (net / f"apps/{caller[0]}.pem").exists():
            calls[caller[2]] = threads.submit(call, net, caller[0], urls[caller[1]], start, caller[2])
    time.sleep(10)
    batch.stdin.close()
    batch.wait()
    saved = [(int(it[1]), int(it[2]), at_s) for at_s, line in said.result() if (it := re.match(r"Up to line (\d+): saved as edition (\d+)", line))]
    record = {"lines": lines, "saved": saved, "calls": [(at_s, made.result()) for at_s, made in calls.items()]}
    (results / "changes.json").write_text(json.dumps(record))
    (results / "changes.txt").write_text("".join(f"{at_s:.3f} {line}" for at_s, line in said.result() if "IDs carry on" not in line))
