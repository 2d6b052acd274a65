"""A moved master's calls with tokens must not wait while its former home goes through other masters' keys."""

import time

from bugs.rig import KEYBRAID, Faults, Shape, bug, bundle, links, now, wait_for
from bugs.rig.lines import Lines

OTHERS = [f"master-{number}" for number in range(16)]
SHAPE = Shape(
    {"west": ["alice", *OTHERS], "east": ["bob"], "north": (), "south": ()},
    links("west-north west-south west-east north-east south-east north-south", 20_000),
)
BATCHES, BATCH = 62, 128
ROUND_TRIP_S = 0.02


@bug("P1001", "fixed", seconds=40)
def after_a_move(control: bool) -> Faults:
    """In the control, no keys are waiting."""
    with bundle(SHAPE) as net:
        lines = Lines(net)
        net.install_all()
        for master in map(net.client, [] if control else OTHERS):
            for _ in range(BATCHES):
                master.issue("bob", number=BATCH, size=128)
        lines.set("south", round_trip_s=ROUND_TRIP_S)
        time.sleep(2)

        # The command itself waits for her tokens.
        net.spawn("move", KEYBRAID, "admin", "--dir", net.dir, "move", "alice", "--node", "south")
        alice = net.client("alice", "south")
        wait_for("south to serve her", lambda: alice.call("bob", "enc_keys").status == 200)
        alice.token, began = "her-first", now()
        outcome = alice.insist("bob", "enc_keys", seconds=60).outcome
        if (took := now() - began) > 1.5 or outcome != "ok":
            yield f"a call with a token was refused for {took:.1f} s after a plain one was served, and then got {outcome}"
