"""A node can lose its disk when its recorder has only some deeds of a batch. The retry must get keys, and no final error."""

import time

from bugs.rig import Faults, Shape, bug, bundle, links, paced, stage
from bugs.rig.lines import Lines

# East is the only witness that is no neighbour of west, so it is the recorder.
SHAPE = Shape({"west": ["alice", "anna"], "east": []}, links("west-north west-south north-east south-east", 1000))
BATCH = {"number": 128, "size": 1024}


@bug("W931", "open", "the retry got 400", seconds=30)
def after_a_lost_disk(control: bool) -> Faults:
    with bundle(SHAPE) as net:
        lines = Lines(net)
        fuse = lines.fuse("west", "east")
        net.install_all()
        alice = net.client("alice")
        for _ in paced(1, 10):
            alice.issue("anna", **BATCH)
        time.sleep(1)
        # The batch's deeds are about 40 kB.
        alice.token, fuse.bytes_left = "the call", 1 if control else 20_000
        stage(alice.call("anna", "enc_keys", BATCH).status != 200 and fuse.is_cut, "west is cut off in mid-call")
        time.sleep(0.5)
        net.kill("west")
        net["west"].wipe()
        fuse.bytes_left = float("inf")
        lines.set("west")
        net.start("west")
        net.settle("west")
        outcomes = [alice.insist("anna", "enc_keys", BATCH).outcome for _ in paced(0.2, 15)]
        if set(outcomes) != {"ok"}:
            yield f"the retry got {', then '.join(outcomes)}"
