"""`admin` exits with 0 only if the change is in force everywhere (docs/operations.md).

In a large directory, a whole edition has capped `alice` while her node is down. The operator caps her again, which
leaves nothing to save. In the control her node runs, and the command must succeed.
"""

import json
from collections.abc import Callable

from bugs.rig import Faults, Net, bug, bundle, ring, stage


def after_a_whole_edition(cap: Callable[[Net], int], control: bool) -> Faults:
    with bundle(ring(a=["alice"], b=["bob"], c=[])) as net:
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"app{number}", "node": "b"}) + "\n" for number in range(10_000))
        net.must("--offline", "sync")
        net.install_all()
        expected = 0 if control else 1
        if not control:
            net.kill("a")
        stage(cap(net) == expected, "the cap is saved")
        stage(net.admin("sync").returncode == expected, "a whole edition takes it in")
        if (code := cap(net)) != expected:
            yield f"the second command exits with {code}"


@bug("W2280", "fixed", seconds=10)
def alone(control: bool) -> Faults:
    yield from after_a_whole_edition(lambda net: net.admin("cap", "alice", "2560").returncode, control)


@bug("W2280", "fixed", seconds=10)
def in_a_batch(control: bool) -> Faults:
    def cap(net: Net) -> int:
        changes = net.dir.parent / "changes.txt"
        changes.write_text("cap alice 2560\n")
        return net.admin("batch", changes).returncode

    yield from after_a_whole_edition(cap, control)
