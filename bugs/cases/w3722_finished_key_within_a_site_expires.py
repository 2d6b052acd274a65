"""No trail calls a collected key expired. In the control the key's keepers run on, and hear that it is finished.

East's witnesses are not its neighbours, so its recorder runs throughout.
"""

import re
import time

from bugs.rig import Faults, Shape, bug, bundle, ids, links, stage, wait_for, within

MESH = "east-north east-south north-south north-a south-b a-c b-c"
SHAPE = Shape({"east": ["alice", "bob"], "north": (), "south": (), "a": (), "b": (), "c": ()}, links(MESH, 300))


@bug("W3722", "fixed", seconds=35)
def after_a_lost_disk(control: bool) -> Faults:
    return lose_the_disk(control, asks_again=False)


@bug("K3684", "open", "is served again", seconds=25)
def and_is_not_served_again(control: bool) -> Faults:
    return lose_the_disk(control, asks_again=True)


def lose_the_disk(control: bool, asks_again: bool) -> Faults:
    with bundle(SHAPE) as net:
        settings = net.dir / "nodes/east/node.toml"
        settings.write_text(re.sub(r"(?m)^witnesses = [^]]*]", 'witnesses = ["a", "b", "c"]', settings.read_text()))
        net.must("--offline", "sync")
        net.install_all()
        net.wait_for_clean_status()
        alice, bob = net.client("alice"), net.client("bob")
        keys, later = alice.issue("bob"), alice.issue("bob")

        def events() -> set[str]:
            return {entry["event"] for entry in net.trail("--id", keys[0]["key_ID"])}

        keepers = [] if control else ["north", "south"]
        net.kill(*keepers)
        stage(bob.collect("alice", keys) == "ok", "the key was not collected")
        wait_for("the key to be finished", lambda: bob.call("alice", "dec_keys", ids(keys)).status == 400)
        # This reply waits for the recorder, which has by then been sent the first key's end.
        time.sleep(2)
        stage(bob.collect("alice", later) == "ok", "the later key was not collected")

        net.kill("east")
        net["east"].wipe()
        net.start(*keepers, "east")
        net.settle()
        stage(bob.collect("alice", later) == "ok", "the later key did not come back")
        time.sleep(2)
        if asks_again:
            if bob.collect("alice", keys) == "ok":
                yield "the finished key is served again"
            return
        net.must("revoke", "bob")
        if within(10, lambda: "expired" in events()):
            yield "the collected key is recorded as expired"
