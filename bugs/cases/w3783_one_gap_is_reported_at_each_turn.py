"""Exports can repeat an entry, which `audit` counts once (docs/storage.md#export)."""

from pathlib import Path

from bugs.rig import Faults, bug, bundle, keybraid, must, small, stage, wait_for
from bugs.rig.machine import set_table

OTHERS = "west", "north", "south"


@bug("W3783", "open", "fails for a later export", "times, last at", seconds=55)
def in_a_collectors_exports(control: bool) -> Faults:
    """Each node that may record for east has lost a disk once. In the control their trails have room."""
    with bundle(small(8000, west=(), east=("alice", "bob"))) as net:
        for name in OTHERS:
            set_table(net.dir / f"nodes/{name}/node.toml", "audit", megabytes=100 if control else 1)
        net.must("--offline", "sync")
        net.install_all()
        ca = "--ca", net.dir / "ca.pem"

        def export(name: str, part: str) -> Path:
            done = must(net.run("audit export", "--node", name, "--cursor", net.root / f"{name}.cursor"))
            with (file := net.root / f"{name}.{part}").open("a") as out:
                out.write(done.stdout)
            return file

        def lose_disk(name: str) -> None:
            tips = [net[it].data / f"tip-{OTHERS.index(name)}-0.json" for it in net[name].settings()["witnesses"]]
            wait_for("the witnesses to note the trail", lambda: any(it.exists() for it in tips))
            net.kill(name)
            net[name].wipe()
            net.start(name)
            net.settle()
            wait_for("the entry", lambda: "rolled" in export(name, "first").read_text())

        for name in OTHERS:
            lose_disk(name)
        alice, bob = net.client("alice"), net.client("bob")
        for _ in range(8):
            for _ in range(100):
                keys = alice.issue("bob", number=128, size=128)
                stage(bob.collect("alice", keys) == "ok", "a batch was not collected")
            recorder = max(OTHERS, key=lambda name: export(name, "later").stat().st_size)
            first, later = (net.root / f"{recorder}.{part}" for part in ("first", "later"))
            if "stored-again" in later.read_text():
                break
        if "old disk" in keybraid("audit", "verify", "--allow-partial", *ca, later).stdout:
            yield "verify fails for a later export, in whose time no disk was lost"
        said = keybraid("audit", "query", *ca, "--events", "started", "--export", first, later).stderr
        if " times, last at" in said:
            yield f"of one lost disk, a query says: {said.splitlines()[-1]}"
