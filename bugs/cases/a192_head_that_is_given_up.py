"""`pull --force` gives up an edition that no node has, but undoes no revocation (docs/threat-model.md)."""

import json

from bugs.rig import Client, Faults, bug, bundle, ring, stage


@bug("A192", "fixed", seconds=15)
def its_revocation_stays() -> Faults:
    with bundle(ring(a=["alice"], b=[], c=["carol"])) as net:
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"app{number}", "node": "a"}) + "\n" for number in range(10_000))
        net.must("--offline", "sync")
        net.install_all()
        # Another operator makes two deltas, of which the nodes are left with only the second.
        other = net.second_directory()
        net.must("sync", dir=other)
        net.must("pull")
        net.must("pull", dir=other)
        net.must("cap", "app1", 1000, dir=other)
        net.must("revoke", "carol", dir=other)
        last = (net["a"].folder / "deltas.jsonl").read_text().splitlines()[-1]
        net.kill(*"abc")
        for node in "abc":
            (net[node].folder / "deltas.jsonl").unlink()
            (net[node].data / "revoking-heads.json").unlink()
        net.start(*"abc")
        net.settle()
        for node in "abc":
            operator = Client("operator", net[node].address(), net.identity("operator"))
            operator.connect().sendall(f"POST /admin/v1/deltas HTTP/1.1\r\nHost: k\r\nContent-Length: {len(last) + 2}\r\n\r\n[{last}]".encode())
            stage(operator.read().status == 200, "the node takes the head")
        carol = net.caller("carol", "c")
        stage(carol.call("alice", "status").status != 200, "the head's revocation holds")
        net.must("pull", "--force")
        if (outcome := carol.insist("alice", "status", seconds=5).outcome) != "401":
            yield f"the revoked carol gets {outcome}"
