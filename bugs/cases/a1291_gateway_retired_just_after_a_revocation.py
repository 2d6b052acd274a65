"""Until the peer has acknowledged a revocation's voids, `retire-node` refuses the gateway (docs/gateways.md)."""

import signal
import time
import tomllib

from bugs.rig import Faults, Net, bug, stage, wait_for
from bugs.rig.gateways import joined
from bugs.rig.shapes import toml
from bugs.rig.tools import Done


def remove_east(net: Net, *command: object) -> bool:
    """Whether it is removed, or else refused for its voids."""

    def has_a_verdict() -> bool:
        tries.append(net.admin(*command))
        return tries[-1].returncode != 2 or "voided" in tries[-1].stderr

    tries: list[Done] = []
    wait_for("a verdict on the voids", has_a_verdict)
    return tries[-1].returncode == 0


def apply_without_east(net: Net) -> bool:
    file = tomllib.loads(net.must("export").stdout)
    file["node"] = [node for node in file["node"] if node["name"] != "east"]
    file["link"] = [link for link in file["link"] if "east" not in link["ends"]]
    net.file.write_text("".join(f"{key} = {toml(value)}\n" for key, value in file.items()))
    return remove_east(net, "apply", net.file, "--yes")


def retired(is_by_apply: bool, control: bool) -> Faults:
    """In the control, the operator revokes Zoe and waits for the warning first."""
    with joined() as (ours, theirs):
        keys = ours.client("alice").issue("zoe")
        time.sleep(3)
        theirs.signal(signal.SIGKILL if is_by_apply else signal.SIGSTOP, "east")
        if control or not is_by_apply:
            ours.must("revoke", "zoe")
        if control:
            wait_for("the warning", lambda: "tell east" in ours.status().stdout)
        if apply_without_east(ours) if is_by_apply else remove_east(ours, "retire-node", "east"):
            ours.stop("east")
        theirs.kill("east")
        theirs.start("east")
        theirs.settle()
        time.sleep(12)
        outcome = theirs.client("zoe").collect("alice", keys)
        stage(outcome in ("ok", "400"), f"Zoe got {outcome}")
        if outcome == "ok" and not ours["east"].is_alive():
            yield "the gateway was retired with exit 0, and the revoked Zoe collected her key"


@bug("A1291", "fixed", seconds=25)
def while_its_first_void_awaits_a_silent_peer(control: bool) -> Faults:
    yield from retired(False, control)


@bug("A1291", "fixed", seconds=25)
def by_the_apply_that_revokes(control: bool) -> Faults:
    yield from retired(True, control)
