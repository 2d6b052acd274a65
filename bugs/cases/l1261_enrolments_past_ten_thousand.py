"""Each change of configuration is in the trail, with each new value (docs/storage.md#the-audit-trail)."""

import json

from bugs.rig import Faults, bug, deploy, sites, wait_for


@bug("L1261", "fixed", seconds=40)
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


@bug("L1261", "fixed", seconds=20)
def in_a_change_that_no_edition_could_describe() -> Faults:
    with deploy(sites()) as net:
        before, name = net.trail("--events", "enrolled", "changed"), "a" * 50
        with (net.dir / "applications.jsonl").open("a") as directory:
            directory.writelines(json.dumps({"name": f"{name}{each}", "node": "west"}) + "\n" for each in range(420_000))
        done = net.admin("sync")
        if done.returncode == 0 or "use `keybraid admin batch`" not in done.stderr:
            yield f"it was not refused: {done.stderr[-300:]!r}"
        elif net.trail("--events", "enrolled", "changed") != before:
            yield "a change that was refused is in the trail"
