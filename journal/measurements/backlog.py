"""Times a site's changes of role and restarts while many keys wait.

    KEYBRAID=target/release/keybraid python3 -m journal.measurements.backlog --within 100000 --out 100000 --in 100000

Three pairs rekey 50 times a second under tokens: within west, from it and to it. Each asks both machines in turn until it is
served, and checks its key. Every line gives the longest rekey of each, and the CPU that all machines spent. At the end a
sample of the waiting keys is collected and compared.
"""

import argparse
import itertools
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bugs.rig import Background, bundle, now, sites, stage
from bugs.rig.client import Client, Key, Reply, ids
from bugs.rig.net import Net
from bugs.rig.tools import wait_for

BATCH = 128
KEYS_PER_PAIR = 70 * BATCH
PROBES = {"within": ("alice", "anna"), "out": ("amy", "bob"), "in": ("bea", "ada")}
EVENTS = [
    "hand-over",
    "hand-over",
    "kill",
    "return",
    "kill",
    "return",
    "restart-east",
    "restart-north",
    "blackout",
]
tokens = itertools.count()


class Patient:
    """Asks the machine that answered last, and then the others."""

    def __init__(self, net: Net, app: str, machines: list[str]) -> None:
        self.clients: list[Client] = [net.client(app, it, timeout=1) for it in machines]

    def call(self, other: str, verb: str, body: object = None) -> Reply:
        token, until = next(tokens), now() + 120
        while True:
            self.clients[0].token = token
            reply = self.clients[0].call(other, verb, body)
            if reply.status == 200:
                return reply
            stage(now() < until, f"{verb} got {reply.outcome} for 120 s")
            self.clients.append(self.clients.pop(0))
            time.sleep(0.002)


def cpu_s(net: Net) -> dict[int, float]:
    pids = [net[name].pid for name in net.nodes if net[name].is_alive()]
    fields = {
        pid: Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        for pid in pids
        if pid
    }
    return {
        pid: (int(it[11]) + int(it[12])) / os.sysconf("SC_CLK_TCK")
        for pid, it in fields.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for kind in PROBES:
        parser.add_argument(f"--{kind}", type=int, default=0, help="how many keys wait")
    parser.add_argument(
        "--events",
        nargs="+",
        default=EVENTS,
        choices=["idle", "evacuate", "back", *EVENTS],
    )
    parser.add_argument(
        "--watch", type=float, default=4, help="seconds after each event"
    )
    options = parser.parse_args()
    homes = {
        "within": ("west", "west"),
        "out": ("west", "east"),
        "in": ("east", "west"),
    }
    waiting = [
        (kind, f"m-{kind}{n}", f"s-{kind}{n}")
        for kind in PROBES
        for n in range(-(-vars(options)[kind] // KEYS_PER_PAIR))
    ]
    home = {
        app: node
        for kind, *pair in waiting + [(kind, *pair) for kind, pair in PROBES.items()]
        for app, node in zip(pair, homes[kind])
    }
    west, east = (
        [app for app in home if home[app] == node] for node in ("west", "east")
    )
    with (
        bundle(sites(40_000, west, east, standbys=["west"])) as net,
        ExitStack() as stack,
    ):
        net.install_all()
        net.set_limits("west", "north", "south", "east", reserve_s=2)
        net.settle()

        def patient(app: str) -> Patient:
            refuge = (
                ["east"] if "evacuate" in options.events and home[app] == "west" else []
            )
            return Patient(net, app, net.machines_of(home[app]) + refuge)

        def fill(pair: tuple[str, str, str]) -> list[list[Key]]:
            master = patient(pair[1])
            batches = [
                master.call(pair[2], "enc_keys", {"number": BATCH}).keys
                for _ in range(KEYS_PER_PAIR // BATCH)
            ]
            return batches[::23]

        began = now()
        samples = list(ThreadPoolExecutor(4).map(fill, waiting))
        print(
            f"{len(waiting) * KEYS_PER_PAIR} keys issued in {now() - began:.0f} s",
            flush=True,
        )

        def rekeying(master: str, slave: str) -> Callable[[], str]:
            sender, receiver = patient(master), patient(slave)

            def rekey() -> str:
                keys = sender.call(slave, "enc_keys").keys
                return (
                    "ok"
                    if receiver.call(master, "dec_keys", ids(keys)).keys == keys
                    else "mismatch"
                )

            return rekey

        probes = {
            kind: stack.enter_context(Background(50, rekeying(*pair)))
            for kind, pair in PROBES.items()
        }

        @contextmanager
        def watched(event: str) -> Iterator[None]:
            began, before = now(), cpu_s(net)
            yield
            took = now() - began
            time.sleep(options.watch)
            ended = now()
            wait_for(
                "every pair to be served",
                lambda: all(it.since(ended) for it in probes.values()),
                130,
            )
            calls = {
                kind: [it for it in probe.calls if it.began + it.took >= began]
                for kind, probe in probes.items()
            }
            stage(
                all(it.outcome == "ok" for each in calls.values() for it in each),
                "a slave got another key",
            )
            waits = "".join(
                f"{kind} {1000 * max(it.took for it in each):6.0f} ms  "
                for kind, each in calls.items()
            )
            spent = sum(it - before.get(pid, 0) for pid, it in cpu_s(net).items())
            print(
                f"{event:14} {waits}CPU {spent:5.1f} s  done in {took:4.1f} s  at {began:.2f}",
                flush=True,
            )

        def settle() -> None:
            wait_for(
                "cover",
                lambda: all(
                    net[it].is_ready() and net[it].total("covered")
                    for it in net.machines_of("west")
                ),
                120,
            )

        time.sleep(options.watch)
        killed = ""
        for event in options.events:
            active = next(
                (
                    it
                    for it in net.machines_of("west")
                    if net[it].is_alive() and net[it].is_active()
                ),
                "",
            )
            with watched(event):
                if event == "hand-over":
                    net.admin("hand-over", "west")
                elif event == "kill":
                    net.kill(killed := active)
                elif event == "return":
                    net.start(killed)
                    settle()
                elif event == "evacuate":
                    net.admin("evacuate", "west", "--to", "east")
                elif event == "back":
                    net.admin("evacuate", "west", "--back")
                elif event != "idle":
                    machines = (
                        net.machines_of("west")
                        if event == "blackout"
                        else [event.removeprefix("restart-")]
                    )
                    net.kill(*machines)
                    net.start(*machines)
            if event != "kill":
                settle()
        for (_, master, slave), batches in zip(waiting, samples):
            receiver = patient(slave)
            stage(
                all(
                    receiver.call(master, "dec_keys", ids(it)).keys == it
                    for it in batches
                ),
                "a waiting key has changed",
            )
        print(f"{sum(map(len, samples)) * BATCH} waiting keys were collected and right")


if __name__ == "__main__":
    main()
