"""A program closes its sessions in the token before it ends."""

import sys

from bugs.rig import Faults, bug, deploy, must, run, scratch, small, stage
from bugs.rig.hsm import Hsm
from bugs.rig.operators import request

PROGRAM = """
import sys
import keybraid

url, ca, cert, key = sys.argv[1:]
with keybraid.Client(url, ca=ca, cert=cert, key=key) as alice:
    alice.status("bob")
"""


def left_open(hsm: Hsm) -> Faults:
    opened, closed = (hsm.folder / name for name in ("opened", "closed"))
    stage(opened.exists(), "it opens a session")
    if left := opened.stat().st_size - (closed.stat().st_size if closed.exists() else 0):
        yield f"{left} sessions are left open"


@bug("S2736", "fixed", seconds=5, programs=["cc", "softhsm2-util"])
def after_a_command() -> Faults:
    hsm = Hsm()
    request("alice", "--key", hsm.uri("alice"))
    yield from left_open(hsm)


@bug("S2736", "fixed", seconds=15, programs=["cc", "softhsm2-util"])
def after_a_python_program() -> Faults:
    hsm, cert = Hsm(), scratch() / "alice.pem"
    with deploy(small()) as net:
        net.must("sign", request("alice", "--key", hsm.uri("alice")), "--out", cert)
        for name in "opened", "closed":
            (hsm.folder / name).unlink(missing_ok=True)
        must(run(sys.executable, "-c", PROGRAM, net["west"].url, net.dir / "ca.pem", cert, hsm.uri("alice")))
        yield from left_open(hsm)
