"""A key that has crossed a gateway leaves its master's disk, whatever becomes of the gateway's (docs/api.md)."""

import base64
import time

from bugs.cases.k734_crossed_keys_stay_on_disk import stored
from bugs.rig import Faults, bug, diamond, within
from bugs.rig.foreign import ZOE, beside_a_peer, wait_for_books


def after_a_lost_disk(control: bool, token: str | None, seconds: float) -> Faults:
    """The gateway dies before it has reported its reading. In the control it keeps running."""
    with beside_a_peer(diamond(200, ["alice"], [ZOE])) as (net, _):
        net.install_all()
        wait_for_books(net)
        alice = net.client("alice")
        alice.issue("zoe")
        alice.token = token
        [key] = alice.issue("zoe")
        if not control:
            net.kill("east")
            net["east"].wipe()
            net.start("east")
        net.settle()
        time.sleep(6)
        if not within(
            seconds,
            lambda: all(
                base64.b64decode(key["key"]) not in stored(net[it])
                for it in ("west", "east")
            ),
        ):
            yield f"{seconds} s after it crossed, the key is still on disk"


@bug("K1361", "fixed", seconds=15)
def with_no_token(control: bool) -> Faults:
    yield from after_a_lost_disk(control, None, 20)


@bug("K1361", "fixed", seconds=90)
def with_a_token(control: bool) -> Faults:
    yield from after_a_lost_disk(control, "once", 100)
