"""After `replace --force`, no key that the relay has seen is issued, also across a gateway."""

import threading
import time

from bugs.rig import Faults, Shape, bug, paths, stage, wait_for
from bugs.rig.foreign import Body, beside_a_peer, foreign, relayed


@bug("K912", "fixed", seconds=15)
def after_replace(control: bool) -> Faults:
    """The only path is through `north`. The peer is slow for a call before and, but for the control, for those after."""
    shape = Shape({"west": ["alice"], "east": ["bob", foreign("zoe", "alice")]}, paths(200, "north"))
    with beside_a_peer(shape) as (net, peer):
        seen: list[str] = []
        is_slow = threading.Event()

        def on_keys(call: Body) -> list[Body]:
            seen.extend(key["value"] for key in call["keys"])
            time.sleep(0.4 if is_slow.is_set() else 0)
            return [relayed(call)]

        peer.on_keys = on_keys
        net.install_all()
        alice = net.client("alice")
        alice.issue("zoe")
        is_slow.set()
        count = len(seen)
        wait_for("a refused call's key", lambda: alice.call("zoe", "enc_keys").status == 503 and len(seen) > count)
        time.sleep(1)

        net.kill("north")
        exposed = list(seen)
        done = net.admin("replace", "north", "--force")
        stage(done.returncode < 2, done.stderr)
        net.install("north")
        net.settle()
        net.must("sync")
        alice.issue("bob")
        if control:
            is_slow.clear()
        if alice.issue("zoe")[0]["key"] in exposed:
            yield "a new call got a key that crossed the relay before it was replaced"
