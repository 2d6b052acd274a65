"""Requests are served whenever supply exceeds demand (the brief)."""

import time

from bugs.rig import Background, Faults, bug, deploy, diamond, rekey, stage, tally

PAIRS = 25


@bug("P1221", "open", "refused as shortage", seconds=70)
def while_links_save_for_them(control: bool) -> Faults:
    """Only Alice asks, for 70% of the supply. In the control, one guarantee books the same rate as all 25."""
    names = [f"stream{number}" for number in range(1 if control else PAIRS)]
    with deploy(diamond(8, west=[*names, "alice"])) as net:
        for name in names:
            net.must("guarantee", name, "bob", 4800 // len(names))
        time.sleep(7)
        alice, bob = net.client("alice"), net.client("bob")
        with Background(11, lambda: rekey(alice, bob, size=1024)) as stream:
            time.sleep(45)
        outcomes, stored = tally(stream.calls), net["west"].total("link_reserve_bytes")
        print(outcomes, stored)
        stage(outcomes.get("ok"), outcomes)
        if refused := outcomes.get("shortage"):
            yield f"{refused} of {len(stream.calls)} calls were refused as shortage, with {stored:.0f} bytes stored"
