"""`remove-standby` must drop a `[dial]` line for that standby, or be refused. The control has no such line."""

import json

from bugs.rig import Faults, bug, deploy, sites


@bug("A21", "open", "`restrict` does not", seconds=8)
def later_changes_are_refused(control: bool) -> Faults:
    with deploy(sites(standbys=["west"])) as net:
        if not control:
            address = json.loads((net.dir / "map.json").read_text())["nodes"][0]["standby"]["address"]
            with (net.dir / "nodes/west/node.toml").open("a") as file:
                file.write(f'\n[dial]\n"west.standby" = "{address}"\n')
            net.must("sync")
        if net.admin("remove-standby", "west").returncode != 2 and net.admin("restrict", "alice", "alice").returncode:
            yield "`restrict` does not come into force at west"
