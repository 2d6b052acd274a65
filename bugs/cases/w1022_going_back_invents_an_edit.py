"""The trail says who made each change (docs/storage.md), also if a machine goes back and is upgraded again.

CI has no release 0.3.0. That enters a change as this one does, but leaves `installed.json` alone. The control never goes back.
"""

from bugs.rig import Faults, bug, deploy, diamond


@bug("W1022", "fixed", seconds=15)
def after_an_operators_change(control: bool) -> Faults:
    with deploy(diamond()) as net:
        installed = net["east"].data / "installed.json"
        before = installed.read_bytes()
        net.set_limits("east", quota_keys=5000)
        net.stop("east")
        if not control:
            installed.write_bytes(before)
        net.start("east")
        net.settle()
        for entry in net.trail("--node", "east", "--events", "changed"):
            if "while it was stopped" in entry["by"]:
                yield f"the trail blames an edit while stopped for {entry['details']['settings']}"
