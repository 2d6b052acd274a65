"""Of two waiting machines, the one with the later disk becomes active (docs/takeover.md), whatever the clocks say.

West's first machine has a clock that is two minutes fast when it becomes active. The standby goes down. The first machine
is rebuilt, with the right time, serves on the operator's word and acknowledges a key. It crashes, and both start.
"""

import time

from bugs.rig import Faults, bug, diamond, up, wait_for


@bug("L23", "fixed", "the slave gets", seconds=30, programs=["cc"])
def a_rebuilt_machine_keeps_its_key(control: bool) -> Faults:
    with up(diamond(100, west=["alice", "carol"], standbys=["west"]), shim=True) as net:
        net.settle()
        net["west"].set_clock(0 if control else 120)
        for machine in "west.standby", "west":
            net.must("hand-over", "west", "--to", machine)
            net.settle()
        net.kill("west.standby")
        time.sleep(2)
        net.kill("west")
        net["west"].wipe()
        net["west"].start()
        time.sleep(2)
        net.admin("take-over", "west")
        wait_for("an active first machine", net["west"].is_active)
        keys = net.client("alice", "west").issue("carol")
        time.sleep(2)
        net.kill("west")
        net["west.standby"].start()
        net["west"].start()
        net.settle()
        if (outcome := net.client("carol", "west").collect("alice", keys)) != "ok":
            yield f"the slave gets {outcome}"
