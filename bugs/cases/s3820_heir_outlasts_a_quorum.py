"""A site that loses its witnesses just after its standby has stalled must still hand over the keys that it holds."""

import signal
import time
from typing import Any

from bugs.rig import Client, Faults, Net, bug, diamond, stage, up, within

WITNESSES = "west", "north", "south"


def names_an_heir(operator: Client) -> bool:
    """This site has no tokens, so it has a recorder only while its standby is no member."""
    report: Any = operator.ask("GET", "/admin/v1/status").body
    machine = report["status"]["machine"]
    return machine["role"] == "active" and machine["recorder"] is not None and not machine["is_alone"]


def lose_witnesses_in_a_stall(net: Net) -> tuple[str, str]:
    """Returns east's active machine and its standby, which is left paused. A slow host may need several tries."""
    for _ in range(5):
        net.settle()
        active, standby = sorted(net.machines_of("east"), key=lambda name: not net[name].is_active())
        operator = Client("", net[active].address(), net.identity("operator"))
        within(5, lambda: not names_an_heir(operator))  # noqa: B023
        net.signal(signal.SIGSTOP, standby)
        within(3, lambda: names_an_heir(operator))  # noqa: B023
        net.signal(signal.SIGSTOP, *WITNESSES)
        time.sleep(0.3)
        report: Any = operator.ask("GET", "/admin/v1/status").body
        if not report["status"]["machine"]["is_alone"]:
            return active, standby
        net.signal(signal.SIGCONT, standby, *WITNESSES)
        time.sleep(2)
    stage(False, "the witnesses stop while east names an heir")
    raise AssertionError


@bug("S3820", "open", "both of east's machines run, and dec_keys gets catching_up", seconds=35)
def although_the_standby_wakes(control: bool) -> Faults:
    with up(diamond(200, standbys=["east"])) as net:
        keys = net.client("alice").issue("bob")
        time.sleep(12)
        if control:
            net.signal(signal.SIGSTOP, *WITNESSES)
        else:
            net.signal(signal.SIGCONT, lose_witnesses_in_a_stall(net)[1])
        outcome = net.caller("bob").collect("alice", keys, seconds=8)
        print("servingz:", [net[name].monitor("/servingz")[0] for name in net.machines_of("east")])
        net.signal(signal.SIGCONT, *WITNESSES)
        if outcome != "ok":
            yield f"both of east's machines run, and dec_keys gets {outcome} for 8 s"
