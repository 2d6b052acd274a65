"""Once a cut has healed, a node gives no key for a pair across it until it has the other side's revocations (docs/operations.md).

While `c` is cut off, the operator revokes its `carol`. The line that comes back is slow. The control has a fast one, and
makes no other change.
"""

import json
import socket
import time
from collections.abc import Callable
from dataclasses import replace

from bugs.rig import (
    KEYBRAID,
    Background,
    Faults,
    Net,
    bug,
    bundle,
    now,
    rekey,
    ring,
    stage,
    tally,
    wait_for,
)
from bugs.rig.certificates import large_crl
from bugs.rig.lines import HALF_A_MEGABIT, Lines

FELT_BY_S = 3.5
"""A stock that takes itself for far serves for 3 s into a cut (docs/threat-model.md), so one refusal shows nothing."""


def after(changes: Callable[[Net], None], control: bool, others: int = 0, has_standby: bool = False) -> Faults:
    shape = replace(ring(a=["alice"], b=[], c=["carol", "chris"]), standbys=["c"] * has_standby)
    with bundle(shape) as net, socket.socket() as closed:
        # The operator cannot reach that node either.
        closed.bind(("127.0.0.1", 0))
        network = json.loads((net.dir / "map.json").read_text())
        for machine in filter(None, [network["nodes"][2], network["nodes"][2].get("standby")]):
            machine["url"] = f"https://127.0.0.1:{closed.getsockname()[1]}"
        (net.dir / "map.json").write_text(json.dumps(network))
        lines = Lines(net)
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"app{number}", "node": "a"}) + "\n" for number in range(others))
        net.must("--offline", "sync")
        net.install_all()
        site = net.machines_of("c")
        called = min(site, key=lambda machine: net[machine].is_active())
        alice, carol, chris = net.client("alice", "a"), net.client("carol", called), net.client("chris", called)
        wait_for("key", lambda: rekey(carol, alice) == rekey(chris, alice) == "ok")
        lines.set(*site, is_cut=True)
        felt = now() + FELT_BY_S
        if not control:
            changes(net)
        stage(net.admin("revoke", "carol").returncode == 1, "one node lacks the change")
        time.sleep(max(0, felt - now()))
        wait_for("the cut to be felt", lambda: carol.call("alice", "enc_keys").status == 503)
        with Background(50, lambda: carol.call("alice", "enc_keys").outcome) as revoked:
            lines.set(*site, bytes_per_s=1e9 if control else HALF_A_MEGABIT, round_trip_s=0 if control else 0.06)
            healed = now()
            wait_for("the revocation", lambda: revoked.calls and revoked.calls[-1].outcome == "401")
        print(f"it holds after {now() - healed:.1f} s:", tally(revoked.calls))
        wait_for("the other pair", lambda: rekey(chris, alice) == "ok", 5)
        if served := [call.began - healed for call in revoked.calls if call.outcome == "ok"]:
            yield f"the revoked carol got {len(served)} keys, until {served[-1]:.1f} s after the cut had healed"


def add_a_large_crl(net: Net) -> None:
    stage(net.admin("trust-ca", large_crl()).returncode == 1, "one node lacks a large edition")


@bug("A190", "fixed", seconds=30)
def behind_other_deltas(control: bool) -> Faults:
    def revoke_others(net: Net) -> None:
        batch = net.spawn("batch", "sh", "-c", "for n in $(seq 0 1499); do echo revoke app$n; sleep 0.005; done | $0 admin --dir $1 batch -", KEYBRAID, net.dir)
        stage(batch.wait() == 1, "one node lacks the batch")

    yield from after(revoke_others, control, 10_000)


@bug("A190", "fixed", seconds=30)
def in_a_whole_edition(control: bool) -> Faults:
    yield from after(add_a_large_crl, control)


@bug("A190", "fixed", seconds=30)
def at_a_standby(control: bool) -> Faults:
    yield from after(add_a_large_crl, control, has_standby=True)
