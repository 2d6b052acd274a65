"""A node that is stopped, or a program that ends, exits with 0, whatever its token is doing."""

import sys

from bugs.rig import Faults, bug, deploy, diamond, run, scratch, stage, wait_for
from bugs.rig.hsm import Hsm
from bugs.rig.operators import request

PROGRAM = """
import contextlib, os, sys
import keybraid

url, ca, cert, key, order = sys.argv[1:]
alice = keybraid.Client(url, ca=ca, cert=cert, key=key)
open(os.path.join(os.environ["HSM"], order), "w").close()
with contextlib.suppress(Exception):
    alice.status("bob")
"""


@bug("S2121", "fixed", seconds=20, programs=["cc", "softhsm2-util"])
def with_a_signature_that_is_overdue(control: bool) -> Faults:
    hsm = Hsm()
    with deploy(diamond()) as net:
        hsm.adopt(net, "west")
        if not control:
            (hsm.folder / "busy").touch()
            wait_for("a thread in the token", lambda: not net.caller("alice").ask("GET", "/").status and (hsm.folder / "inside").exists())
        net.stop("west")
        if (process := net["west"].process) and process.returncode:
            yield f"it ended with {process.returncode}"


@bug("S2121", "by-timing", "it ended with -", seconds=20, programs=["cc", "softhsm2-util"])
def in_a_python_program(control: bool) -> Faults:
    hsm, cert = Hsm(), scratch() / "alice.pem"
    with deploy(diamond()) as net:
        net.must("sign", request("alice", "--key", hsm.uri("alice")), "--out", cert)
        words = net["west"].url, net.dir / "ca.pem", cert, hsm.uri("alice"), "nothing" if control else "busy"
        done = run(sys.executable, "-c", PROGRAM, *words)
        stage(done.returncode <= 0 and (control or (hsm.folder / "inside").exists()), f"a call is overdue: {done.stderr}")
        if done.returncode:
            yield f"it ended with {done.returncode}"
