"""A pair whose quota is full has one call served every 10 s (docs/api.md#limits), whatever that call's size."""

from collections.abc import Callable
from typing import Any

from bugs.rig import Faults, bug, diamond, paced, stage
from bugs.rig.foreign import ZOE, beside_a_peer, new_keys, wait_for_books


def with_a_full_quota(batch: Callable[[], Any]) -> Faults:
    with beside_a_peer(diamond(5000, ["alice"], [ZOE])) as (net, peer):
        net.install_all()
        net.set_limits("west", "north", "south", "east", quota_keys=1024)
        net.settle()
        wait_for_books(net)
        peer.relay(new_keys(1024))  # Its master was never given these.
        for _ in paced(1, 45):
            if (answer := peer.send(keys := batch())) == "relayed":
                stage(net.client("alice").collect("zoe", keys[-1:]) == "ok", "Alice collects")
                return
        yield f"no call was served in 45 s, and {net['east'].total('uncollected_keys'):.0f} keys wait: {answer[:90]}"


@bug("S3091", "fixed", seconds=60)
def of_129_keys(control: bool) -> Faults:
    yield from with_a_full_quota(lambda: new_keys(128 if control else 129))


@bug("S3091", "fixed", seconds=60)
def of_two_sizes(control: bool) -> Faults:
    def two_keys() -> list[dict[str, str]]:
        first, second = new_keys(2)
        return [first, second if control else second | {"key": second["key"][:24]}]

    yield from with_a_full_quota(two_keys)
