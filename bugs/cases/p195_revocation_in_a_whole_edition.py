"""In a large directory a revocation is a delta, so that it holds within a second (docs/operations.md)."""

import json

from bugs.rig import Faults, bug, bundle, ring


@bug("P195", "open", "whole edition", seconds=10)
def of_a_guaranteed_application(control: bool) -> Faults:
    with bundle(ring(a=["alice"], b=["bob"], c=[])) as net:
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"app{number}", "node": "a"}) + "\n" for number in range(10_000))
        net.must("--offline", "guarantee", "alice", "bob", 0 if control else 2560)
        net.install_all()
        edition = net["a"].folder / "edition.json"
        before = edition.read_text()
        net.must("revoke", "alice")
        if edition.read_text() != before:
            yield "the revocation came in a whole edition"
