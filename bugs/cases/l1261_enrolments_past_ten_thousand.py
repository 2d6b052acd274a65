"""Each change of configuration is in the trail, with each new value (docs/storage.md#the-audit-trail)."""

import json

from bugs.rig import Faults, bug, deploy, sites, wait_for


@bug("L1261", "open", "names only 10000 of 10001", seconds=40)
def in_one_change(control: bool) -> Faults:
    """The control enrols one application fewer."""
    with deploy(sites()) as net:
        count = 10_000 if control else 10_001
        with (net.dir / "applications.jsonl").open("a") as directory:
            directory.writelines(json.dumps({"name": f"app{each}", "node": "west"}) + "\n" for each in range(count))
        net.must("sync")

        def named() -> int:
            """A change's entries are stored together."""
            entries = net.trail("--events", "--node", "west")
            return sum(it["details"].get("what", "").startswith('enrol application "app') for it in entries)

        wait_for("the change's entries", named, 60)
        if (found := named()) < count:
            yield f"the trail names only {found} of {count} new applications"
