"""No trail calls a collected key expired. In the control the slave moves on to a third node, and not back.

A call that also names a finished key brings the key to north. So Bob can collect it while nobody hears of that.
"""

import re
import time

from bugs.rig import Faults, Shape, bug, bundle, ids, links, stage, wait_for, within

MESH = "west-a a-east west-b b-east a-north b-north a-c b-c"
SHAPE = Shape({"west": ["alice"], "east": ["bob"], "north": (), "a": (), "b": (), "c": ()}, links(MESH, 300))


@bug("W3724", "fixed", seconds=30)
def its_second_home_has_stopped(control: bool) -> Faults:
    with bundle(SHAPE) as net:
        # So that none of the three is another's recorder.
        for settings in (net.dir / "nodes" / it / "node.toml" for it in ("west", "east", "north")):
            settings.write_text(re.sub(r"(?m)^witnesses = [^]]*]", 'witnesses = ["a", "b", "c"]', settings.read_text()))
        net.must("--offline", "sync")
        net.install_all()
        net.wait_for_clean_status()
        alice, bob = net.caller("alice"), net.caller("bob")
        finished, keys = alice.issue("bob"), alice.issue("bob")
        stage(bob.collect("alice", finished) == "ok", "the first key was not collected")

        def events() -> set[str]:
            return {entry["event"] for entry in net.trail("--id", keys[0]["key_ID"])}

        net.must("move", "bob", "--node", "north")
        stage(bob.insist("alice", "dec_keys", ids(keys + finished)).status == 400, "the batch was not refused")
        wait_for("the key to be sent on", lambda: "resent" in events(), 10)
        time.sleep(1)
        net.kill("west", "east")
        stage(bob.collect("alice", keys) == "ok", "the key was not collected")
        net.kill("north")
        net.start("west", "east")
        net.settle("west", "east")
        home = "c" if control else "east"
        wait_for("the move", lambda: net.admin("move", "bob", "--node", home, "--stopped").returncode != 2)
        net.admin("revoke", "bob")
        within(20, lambda: events() & {"expired", "unknown"})
        if "expired" in events():
            yield "the collected key is recorded as expired"
