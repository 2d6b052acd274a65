"""`shortage` is given only in a shortage.

Links make 0.25 kbit/s, and each already holds over a dozen keys. Alice asks for an eighth of what they make. Afterwards
Carol, who is critical, shows that their key is good. In the control everything is eight times as fast.
"""

import time
from collections import Counter

from bugs.rig import Faults, bug, diamond, paced, stage, up


@bug("P15", "open", "shortage", seconds=56)
def an_eighth_of_the_supply(control: bool) -> Faults:
    speed = 8 if control else 1
    with up(diamond(0.25 * speed, ["alice", {"name": "carol", "priority": "critical"}])) as net:
        alice, seen = net.client("alice"), Counter[str]()
        time.sleep(20)
        for _ in paced(speed / 4, 32):
            for peer in "north", "south":
                held = sum(net["west"].total(f'link_{pool}_bytes{{peer="{peer}"}}') for pool in ("working", "reserve"))
                stage(held >= 12 * 32, f"the link to {peer} holds only {held} bytes")
            seen[alice.call("bob", "enc_keys").outcome] += 1
        time.sleep(4 / speed)
        stage(net.client("carol").call("bob", "enc_keys").keys, "the links' key is not usable")
        if set(seen) != {"ok"}:
            yield f"alice got {dict(seen)}"
