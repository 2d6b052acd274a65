"""Whatever a node acknowledges must be on two disks (docs/keepers.md).

East is west's recorder, and dies with its disk. Later west issues a key between two of its own applications, and then
loses its disk too. In the controls east keeps its disk.
"""

import signal
import time

from bugs.rig import Faults, bug, deploy, diamond


def issue_after(death: int, seconds: int, control: bool) -> Faults:
    with deploy(diamond(200, west=("alice", "anna"), east=())) as net:
        alice = net.caller("alice")
        alice.issue("anna")
        time.sleep(3)
        net.signal(death, "east")
        time.sleep(seconds)
        key = alice.issue("anna")
        net.kill("west", "east")
        net["west"].wipe()
        if not control:
            net["east"].wipe()
        net.start("west", "east")
        if (outcome := net.caller("anna").collect("alice", key)) != "ok":
            yield f"the slave got {outcome}"


@bug("L101", "fixed", seconds=65)
def long_after_its_death(control: bool) -> Faults:
    yield from issue_after(signal.SIGKILL, 40, control)


@bug("L101", "fixed", seconds=40)
def with_its_connections_open(control: bool) -> Faults:
    yield from issue_after(signal.SIGSTOP, 15, control)
