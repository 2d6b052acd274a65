"""The log must not say that a standby is back while it is still silent."""

import signal
import time

from bugs.rig import Client, Faults, bug, diamond, up, wait_for

CLAIM = "has its standby back"


@bug("W3821", "fixed", seconds=20)
def while_it_is_paused(control: bool) -> Faults:
    """A slow host can keep a view from naming an heir, so it has three tries. A standby that is killed is never one."""
    with up(diamond(200, standbys=["east"])) as net:
        net.client("alice").issue("bob")
        time.sleep(8)
        for _ in range(1 if control else 3):
            net.settle()
            active, standby = sorted(net.machines_of("east"), key=lambda name: not net[name].is_active())
            operator = Client("", net[active].address(), net.identity("operator"))
            net.signal(signal.SIGKILL if control else signal.SIGSTOP, standby)
            before = len(net[active].log.read_text())

            def is_alone(operator: Client = operator) -> bool:
                return bool(operator.ask("GET", "/admin/v1/status").body["status"]["machine"]["is_alone"])

            wait_for("it serves alone", is_alone)
            if CLAIM in net[active].log.read_text()[before:]:
                yield f"the log says that the machine {CLAIM}, while that is paused"
                return
            net.signal(signal.SIGCONT, standby)
