"""Keys that refused calls took count towards no quota. That must hold after the slow disk is replaced."""

import time

from bugs.rig import Faults, Shape, bug, links, paced, rekey, stage, up

SHAPE = Shape(
    {"west": ["alice"], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east", 1000),
)
QUOTA = 32
SQUEEZED_QUOTA = 256


@bug("S905", "fixed", seconds=45)
def after_a_slow_disk_is_replaced(control: bool) -> Faults:
    """In the control, west restarts on its own disk."""
    with up(SHAPE, shim=True) as net:
        net.reload_limits(quota_keys=QUOTA)
        alice, bob, west = net.client("alice"), net.client("bob"), net["west"]
        for _ in paced(5, 2):
            rekey(alice, bob, number=QUOTA)

        # One sync in many is slow. Bob collects every key that Alice is given.
        for number in range(40):
            alice.token = None
            rekey(alice, bob, number=QUOTA)
            time.sleep(0.1)
            alice.token = f"call-{number}"
            west.delay_syncs(250)
            rekey(alice, bob, number=QUOTA)
            west.delay_syncs(0)
            time.sleep(1.2)
            if west.total("uncollected_keys") > 12 * QUOTA:
                break
        stage(
            west.total("uncollected_keys") > max(10 * QUOTA, SQUEEZED_QUOTA),
            "refused calls took keys",
        )
        alice.token = None
        stage(
            alice.insist("bob", "enc_keys").status == 200,
            "the pair is served before the restart",
        )

        net.kill("west")
        if not control:
            west.wipe()
        net.start("west")
        net.settle()
        time.sleep(5)
        if (
            outcome := net.client("alice").insist("bob", "enc_keys", seconds=10).outcome
        ) != "ok":
            yield f"the pair is refused as {outcome}"
