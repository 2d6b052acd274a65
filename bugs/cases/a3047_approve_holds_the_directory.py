"""`revoke` does not wait for a person who has left another command at a question or in a pager."""

import os
import pty
import re
import subprocess

from bugs.rig import KEYBRAID, Faults, bug, deploy, diamond, stage, within
from bugs.rig.operators import Operators


@bug("A3047", "fixed", seconds=25)
def at_its_question(control: bool) -> Faults:
    """In the control the question is answered with no."""
    with deploy(diamond()) as net:
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin()
        alice, piets = operators.caller("alice", "west"), operators.dirs["piet"]
        proposal = re.findall(r"admin approve (\S+)", operators.admin("olga", "drain", "north").stdout)[0]
        screen, terminal = pty.openpty()
        subprocess.Popen([KEYBRAID, "admin", "--dir", piets, "approve", proposal], stdin=terminal, stdout=terminal)
        shown = b""
        while b"Approve?" not in shown:
            shown += os.read(screen, 4096)
        if control:
            os.write(screen, b"n\n")
        stage(alice.call("bob", "status").status == 200, "Alice is not served at first")
        net.spawn("revoke", KEYBRAID, "admin", "--dir", piets, "revoke", "alice")
        if not within(40, lambda: alice.call("bob", "status").status == 401):
            yield f"40 s into `revoke`, Alice is still served. It has printed {net.log('revoke')!r}"


@bug("A3047", "fixed", seconds=25)
def export_to_a_pager(control: bool) -> Faults:
    """The output is longer than a pipe holds, and is read only in part. In the control it is read to its end."""
    with deploy(diamond(east=["bob", *(f"settlement-desk-number-{n}" for n in range(3000))])) as net:
        alice = net.caller("alice")
        export = subprocess.Popen([KEYBRAID, "admin", "--dir", net.dir, "export"], stdout=subprocess.PIPE)
        stage(export.stdout and export.stdout.read(-1 if control else 100), "export printed nothing")
        net.spawn("revoke", KEYBRAID, "admin", "--dir", net.dir, "revoke", "alice")
        if not within(40, lambda: alice.call("bob", "status").status == 401):
            yield f"40 s into `revoke`, Alice is still served. It has printed {net.log('revoke')!r}"
