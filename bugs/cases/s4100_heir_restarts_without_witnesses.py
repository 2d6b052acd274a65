"""A site whose standby has restarted must still hand over its keys, although it lost its witnesses just after that machine."""

import signal
import time
from typing import Any

from bugs.rig import Client, Faults, Net, bug, diamond, stage, up, within

WITNESSES = "west", "north", "south"


def machine(operator: Client) -> Any:
    return operator.ask("GET", "/admin/v1/status").body["status"]["machine"]


def names_an_heir(operator: Client) -> bool:
    """This site has no tokens, so it has a recorder only while its standby is no member."""
    it = machine(operator)
    return it["role"] == "active" and it["recorder"] is not None and not it["is_alone"]


def lose_the_standby_and_then_the_witnesses(net: Net, once_alone: bool) -> str:
    """Returns east's standby, which is left paused. A slow host may need several tries."""
    for _ in range(8):
        net.settle()
        active, standby = sorted(net.machines_of("east"), key=lambda name: not net[name].is_active())
        operator = Client("", net[active].address(), net.identity("operator"))
        within(5, lambda: not names_an_heir(operator))  # noqa: B023
        net.signal(signal.SIGSTOP, standby)
        is_due = within(3, lambda: machine(operator)["is_alone"] if once_alone else names_an_heir(operator))  # noqa: B023
        net.signal(signal.SIGSTOP, *WITNESSES)
        time.sleep(1)
        if is_due and machine(operator)["is_alone"] == once_alone:
            return standby
        net.signal(signal.SIGCONT, standby, *WITNESSES)
        time.sleep(2)
    stage(False, "the witnesses stop at that moment")
    raise AssertionError


@bug("S4100", "open", "both of east's machines run, and dec_keys gets catching_up", seconds=35)
def although_the_standby_is_back(control: bool) -> Faults:
    """In the control the witnesses stop a second later, when east has given its heir up."""
    with up(diamond(200, standbys=["east"])) as net:
        keys = net.client("alice").issue("bob")
        time.sleep(12)
        standby = lose_the_standby_and_then_the_witnesses(net, once_alone=control)
        net.kill(standby)
        net.start(standby)
        stage(within(20, lambda: net[standby].monitor("/healthz")[0] == 200), "the standby starts")
        outcome = net.caller("bob").collect("alice", keys, seconds=8)
        print("servingz:", [net[name].monitor("/servingz")[0] for name in net.machines_of("east")])
        net.signal(signal.SIGCONT, *WITNESSES)
        if outcome != "ok":
            yield f"both of east's machines run, and dec_keys gets {outcome} for 8 s"
