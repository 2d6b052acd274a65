"""Large calls that wait for a hung node must not shut out a caller with another slave's node, and must give way to critical ones."""

import signal
import time
from collections import Counter

from bugs.rig import Faults, bug, sites, up
from bugs.rig.client import key_path
from bugs.rig.shapes import App
from bugs.rig.stalls import Stalls

MASTERS = [f"batch{n}" for n in range(3)]
LARGEST = {"number": 128, "size": 8192}


@bug("P4", "fixed", seconds=12, cores=2)
def bulk_calls_beside_two_that_wait_for_a_hung_node(control: bool) -> Faults:
    """Two bulk masters ask for keys for north, which has just hung. A third asks for keys of its own node."""
    west: list[App] = [{"name": name, "priority": "bulk"} for name in [*MASTERS, "carol"]]
    with Stalls() as stalls, up(sites(100_000, west)) as net:
        net.must("enrol", "nora", "--node", "north")
        bystander, waiting = net.client(MASTERS[2]), [net.client(master) for master in MASTERS[:2] * 8]
        bystander.issue("carol", **LARGEST)
        for master in waiting:
            master.call("nora", "status")
        time.sleep(3)

        def ask_beside_them() -> str:
            if not control:
                net["north"].signal(signal.SIGSTOP)
            for master in waiting:
                master.send("POST", key_path("nora", "enc_keys"), LARGEST)
            time.sleep(0.04)
            outcome = bystander.call("carol", "enc_keys", LARGEST).outcome
            print("the two got", Counter(master.read().outcome for master in waiting))
            net["north"].signal(signal.SIGCONT)
            return outcome

        if (outcome := stalls.around(ask_beside_them, pause_s=3)) != "ok":
            yield f"the bystander got {outcome}"


@bug("P410", "fixed", seconds=12, cores=2)
def large_calls_go_one_at_a_time_while_a_critical_call_is_slow() -> Faults:
    """Each waits 40 ms for its commit, and the others only 90 ms for their turn. A stall can only refuse more."""
    west: list[App] = [{"name": "alice", "priority": "critical"}, MASTERS[0], "carol"]
    with up(sites(100_000, west), shim=True) as net:
        alice, masters = net.client("alice"), [net.client(MASTERS[0]) for _ in range(7)]
        for master in masters:
            master.issue("carol", **LARGEST)
        time.sleep(3)
        net["west"].delay_syncs(40)
        served = []
        for _ in range(3):
            alice.issue("bob")
            net["west"].signal(signal.SIGSTOP)
            for master in masters:
                master.send("POST", key_path("carol", "enc_keys"), {**LARGEST, "number": 65})
            net["west"].signal(signal.SIGCONT)
            served.append(sum(master.read().outcome == "ok" for master in masters))
            time.sleep(1)
        print("served:", served)
        if sorted(served)[1] > 4:
            yield f"{served} of each seven were served together"
