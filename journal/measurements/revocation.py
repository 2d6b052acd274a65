"""How soon a revocation holds on real nodes, in a directory that changes by deltas: python3 -m journal.measurements.revocation [SIDE]

First on a grid of SIDE by SIDE nodes, of which one hangs and one is dead. Then across a cut that heals, with a round trip of 60 ms.
"""

import json
import os
import shutil
import signal
import socket
import sys
import time
from functools import partial

from bugs.rig import Background, Net, Shape, bundle, links, now, ring
from bugs.rig.client import rekey
from bugs.rig.lines import Lines
from bugs.rig.tools import wait_for

# The rig logs each command on standard output.
report = partial(print, file=sys.stderr)


def enlarge(net: Net, node: str) -> None:
    with (net.dir / "applications.jsonl").open("a") as file:
        file.writelines(json.dumps({"name": f"app{number}", "node": node}) + "\n" for number in range(10_000))
    net.must("--offline", "sync")


def on_a_grid(side: int) -> None:
    """A node writes a delta, and puts it in force in the same step."""
    count, os.environ["KEYBRAID_CROWDED"] = side * side, "true"
    pairs = [(n, n + 1) for n in range(count) if (n + 1) % side] + [(n, n + side) for n in range(count - side)]
    with bundle(Shape({f"n{n}": [] for n in range(count)}, links(" ".join(f"n{a}-n{b}" for a, b in pairs), 2))) as net:
        enlarge(net, "n0")
        net.install_all()
        for state, reachable in ("all run", range(count)), ("one hangs and one is dead", range(2, count)):
            for number in range(5):
                began = time.time()
                net.admin("revoke", f"app{reachable.start * 5 + number}")
                times = sorted((net[f"n{n}"].folder / "deltas.jsonl").stat().st_mtime - began for n in reachable)
                report(f"{state}: at the first of {len(times)} nodes after {times[0]:.2f} s, and the last after {times[-1]:.2f} s")
            net.signal(signal.SIGSTOP, "n0")
            net.kill("n1")
    del os.environ["KEYBRAID_CROWDED"]
    shutil.rmtree(net.root)


def across_a_cut() -> None:
    with bundle(ring(a=["alice"], b=[], c=["carol"])) as net, socket.socket() as closed:
        # The operator cannot reach that node.
        closed.bind(("127.0.0.1", 0))
        network = json.loads((net.dir / "map.json").read_text())
        network["nodes"][2]["url"] = f"https://127.0.0.1:{closed.getsockname()[1]}"
        (net.dir / "map.json").write_text(json.dumps(network))
        lines = Lines(net)
        enlarge(net, "a")
        net.install_all()
        lines.set("c", round_trip_s=0.06)
        pairs = [(net.caller(master, master[0]), net.caller(slave, slave[0])) for master, slave in [("alice", "carol"), ("carol", "alice")]]
        wait_for("key", lambda: all(rekey(*pair) == "ok" for pair in pairs))
        lines.set("c", is_cut=True)
        net.admin("revoke", "carol")
        carol = net.caller("carol", "c")
        report("during the cut her node answers her with", carol.call("alice", "enc_keys").outcome)
        with Background(50, lambda: rekey(*pairs[0])) as there, Background(50, lambda: rekey(*pairs[1])) as back:
            time.sleep(2)
            lines.set("c", round_trip_s=0.06)
            healed = now()
            wait_for("the revocation", lambda: carol.call("alice", "enc_keys").status == 401)
            report(f"it holds {now() - healed:.2f} s after the cut has healed")
            time.sleep(2)
        outcomes = [call.outcome for call in there.calls + back.calls]
        report(f"{outcomes.count('ok')} of {len(outcomes)} rekeys were served:", sorted(set(outcomes)))
    shutil.rmtree(net.root)


if __name__ == "__main__":
    across_a_cut()
    on_a_grid(int(sys.argv[1]) if sys.argv[1:] else 10)
