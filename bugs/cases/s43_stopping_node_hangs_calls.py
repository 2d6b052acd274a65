"""A node answers or closes within 200 ms, also while it stops (docs/configuration.md).

West's disk is slow or hangs, and it gets SIGTERM. A second later, alice calls on the connection that she has kept.
The control sends no signal.
"""

import signal
import time

from bugs.rig import Faults, bug, diamond, now, up


def call_while_it_stops(sync_ms: int, standbys: list[str], control: bool) -> Faults:
    with up(diamond(200, standbys=standbys), shim=True) as net:
        alice = net.client("alice", "west", timeout=15)
        alice.issue("bob")
        net["west"].delay_syncs(sync_ms)
        time.sleep(3)
        if not control:
            net.signal(signal.SIGTERM, "west")
        time.sleep(1)
        began = now()
        outcome = alice.call("bob", "enc_keys").outcome
        waited = now() - began
        print(f"# {outcome} after {waited:.2f} s")
        if waited > 1:
            yield f"the call hangs for {waited:.1f} s, and gets {outcome}"


@bug("S43", "fixed", seconds=15, programs=["cc"])
def a_hung_disk(control: bool) -> Faults:
    yield from call_while_it_stops(-1, [], control)


@bug("S43", "fixed", seconds=15, programs=["cc"])
def a_hung_disk_at_a_covered_site(control: bool) -> Faults:
    yield from call_while_it_stops(-1, ["west"], control)


@bug("S43", "fixed", seconds=15, programs=["cc"])
def a_slow_disk(control: bool) -> Faults:
    yield from call_while_it_stops(400, [], control)
