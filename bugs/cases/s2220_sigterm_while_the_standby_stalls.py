"""The active machine hands over on SIGTERM (docs/standbys.md), also to a standby that has just been held up."""

import signal
import time

from bugs.rig import Faults, bug, diamond, up, wait_for


@bug("S2220", "fixed", seconds=15)
def after_it_was_left_behind(control: bool) -> Faults:
    yield from stop_beside_a_stall(0.3, control)


@bug("S2220", "fixed", seconds=20)
def after_its_session_has_ended(control: bool) -> Faults:
    yield from stop_beside_a_stall(3, control)


def stop_beside_a_stall(stall_s: float, control: bool) -> Faults:
    """The standby's stall outlasts the signal, except in the control."""
    with up(diamond(200, standbys=["west"])) as net:
        active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
        net.signal(signal.SIGSTOP, standby)
        keys = net.client("alice", active).issue("bob")
        if control:
            net.signal(signal.SIGCONT, standby)
            net.settle()
        net.signal(signal.SIGTERM, active)
        time.sleep(stall_s)
        net.signal(signal.SIGCONT, standby)
        wait_for("it to stop", lambda: not net[active].is_alive())
        if (outcome := net.client("alice", standby).insist("bob", "enc_keys").outcome) != "ok":
            yield f"the site gives {outcome}"
        if (outcome := net.client("bob").collect("alice", keys)) != "ok":
            yield f"the key from before gets {outcome}"
