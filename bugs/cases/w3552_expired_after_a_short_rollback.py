"""No trail calls a collected key expired. In the control the recorder of the slave's node does not restart.

The witnesses must miss the rollback, so the copy of the disk is from just before the collection.
"""

from bugs.rig import Faults, Shape, bug, deploy, links, stage, wait_for, within

MESH = "west-north north-east west-south south-east north-south west-fifth fifth-east"
SHAPE = Shape({"west": ["alice"], "east": ["bob"], "north": (), "south": (), "fifth": ()}, links(MESH, 100))


@bug("W3552", "by-timing", "collected key is recorded as expired", seconds=20)
def and_a_restart_of_the_recorder(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        alice, bob = net.caller("alice"), net.caller("bob")
        keys = alice.issue("bob")
        stage(bob.collect("alice", alice.issue("bob")) == "ok", "a later key was not collected")

        def nodes_with(*events: str) -> list[str]:
            return [entry["node"] for entry in net.trail("--id", keys[0]["key_ID"]) if entry["event"] in events]

        net.kill("west")
        disk = net["east"].snapshot()
        stage(bob.collect("alice", keys) == "ok", "the key was not collected")
        net.kill("east")
        wait_for("the recorder's copy", lambda: nodes_with("delivered-copy"))
        if not control:
            recorder = nodes_with("delivered-copy")[0]
            net.stop(recorder)
            net.start(recorder)
        net["east"].restore(disk)
        net.start("east", "west")
        net.settle()
        net.wait_for_clean_status()
        net.must("revoke", "alice")
        stage(within(20, lambda: nodes_with("expired", "unknown")), "the key has not ended")
        if nodes_with("expired"):
            yield "the collected key is recorded as expired"
