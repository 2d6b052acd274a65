"""A node that is stopped exits with 0, whatever its token is doing."""

from bugs.rig import Faults, bug, deploy, diamond, wait_for
from bugs.rig.hsm import Hsm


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
