"""W2763: while a collector follows its trail, a node takes a shorter certificate, which lapses before it is renewed."""

import shutil
import signal
import subprocess
import time

from bugs.rig import (
    KEYBRAID,
    Background,
    Faults,
    bug,
    deploy,
    keybraid,
    now,
    rekey,
    scratch,
    small,
    stage,
)
from bugs.rig.operators import lasting


@bug("W2763", "fixed", seconds=45)
def certificate_lapses_under_a_collector(control: bool) -> Faults:
    """In the control the certificate is renewed just the same, but before it ends."""
    with deploy(small()) as net:
        west, folder = net["west"], scratch()
        shutil.copy(west.folder / "node.pem", good := folder / "good.pem")
        words = "audit", "export", "--dir", net.dir, "--node", "west", "--follow", "--cursor", folder / "cursor"
        with (folder / "west.jsonl").open("w") as file:
            net.others["collector"] = collector = subprocess.Popen([KEYBRAID, *map(str, words)], stdout=file)
        time.sleep(4)
        ends = now() + 8
        shutil.copy(lasting(900 if control else 8, good, net.dir / "authority.key"), west.folder / "node.pem")
        west.signal(signal.SIGHUP)
        alice, bob = net.caller("alice"), net.caller("bob")
        with Background(2, lambda: rekey(alice, bob)):
            time.sleep(max(0, ends + 12 - now()))
            net.stop("west")
            shutil.copy(good, west.folder / "node.pem")
            net.start("west")
            net.settle()
            time.sleep(8)
        stage(collector.poll() is None, "the collector ended")
        collector.terminate()
        collector.wait()
        done = keybraid("audit", "verify", "--allow-partial", "--ca", net.dir / "ca.pem", folder / "west.jsonl")
        if done.returncode:
            lines = [it for it in (done.stdout + done.stderr).splitlines() if ": signed by" not in it]
            yield f"no entry was lost or altered, and the collector's file does not verify: {lines[:4]}"
