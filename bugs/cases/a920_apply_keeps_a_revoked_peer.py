"""`apply` makes a file true, and an application with `peers` pairs only with those (docs/operations.md, docs/files.md).

A file takes Carol out of the network, and out of Alice's peers. Her name is later enrolled again.
In the control an earlier file takes her out of Alice's peers alone.
"""

from bugs.rig import Faults, bug, deploy, ring, stage


@bug("A920", "fixed", seconds=8)
def enrolled_again(control: bool) -> Faults:
    with deploy(ring(west=[{"name": "alice", "peers": ["bob", "carol"]}], east=["bob", "carol"], north=[])) as net:
        for east in [["bob", "carol"]] * control + [["bob"]]:
            net.file.write_text(ring(west=[{"name": "alice", "peers": ["bob"]}], east=east, north=[]).text())
            net.must("apply", net.file, "--yes")
        net.must("enrol", "carol", "--node", "east")
        reply = net.caller("carol").insist("alice", "enc_keys")
        stage(reply.status in (200, 401), f"carol got {reply.outcome}")
        if reply.keys and net.caller("alice").collect("carol", reply.keys) == "ok":
            yield "the new carol shares a key with alice, whom the applied file allows only bob"
