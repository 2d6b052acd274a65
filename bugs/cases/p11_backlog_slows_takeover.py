"""A covered site that loses its active machine serves every rekey within 200 ms.

3,584 keys wait for each of 100 slaves, as after an hour at a key a second. Another pair rekeys through west's standby,
asking again at once after any refusal, and the active machine is killed. In the control the slaves have their keys.
"""

import signal
import time

from bugs.rig import Faults, bug, diamond, now, stage, up

PAIRS = 100


@bug("P11", "fixed", seconds=35, cores=4)
def many_uncollected_keys(control: bool) -> Faults:
    masters, slaves = [f"m{n}" for n in range(PAIRS)], [f"s{n}" for n in range(PAIRS)]
    with up(diamond(20_000, ["alice", *masters], ["bob", *slaves], standbys=["west"])) as net:
        net.set_limits("west", "north", "south", "east", reserve_s=10)
        for master, slave in zip(map(net.client, masters), map(net.client, slaves)):
            for _ in range(28):
                keys = master.issue(slave.app, number=128)
                if control:
                    slave.collect(master.app, keys)
            slave.call(master.app, "status")
            master.close()
            slave.close()
        time.sleep(5)
        net.settle()
        standby, active = sorted(net.machines_of("west"), key=lambda name: net[name].is_active())
        alice, bob, times = net.client("alice", standby), net.client("bob"), []
        for turn in range(100):
            if turn == 50:
                net[active].signal(signal.SIGKILL)
            began = now()
            while not (keys := alice.call("bob", "enc_keys").keys):
                stage(now() < began + 10, "alice got no key for 10 s")
            stage(bob.collect("alice", keys) == "ok", "bob did not get his key")
            times.append(now() - began)
            time.sleep(0.05)
        stage(max(times[1:50]) < 0.2, "rekeys were late before the kill")
        if max(times[50:]) > 0.2:
            yield f"a rekey took {1000 * max(times[50:]):.0f} ms after the kill"
