"""A backup that was reported as saved can be restored."""

import json

from bugs.rig import Faults, bug, bundle, scratch, sites


@bug("L46", "open", "not a whole backup", seconds=5)
def with_a_relay_retired_by_hand(control: bool) -> Faults:
    """The control signs the edit first."""
    with bundle(sites()) as net:
        file, folder = net.dir / "map.json", scratch()
        edited = json.loads(file.read_text())
        edited["nodes"][1]["retired"] = True
        file.unlink()
        file.write_text(json.dumps(edited))
        if control:
            net.must("--offline", "sync")
        if net.admin("backup", folder / "net.tar").returncode:
            return
        if (done := net.admin("restore", folder / "net.tar", dir=folder / "net")).returncode:
            yield done.stderr
