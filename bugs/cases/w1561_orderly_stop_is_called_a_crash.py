"""The trail tells an orderly stop from a crash (docs/storage.md#the-audit-trail).

A gateway's two machines are stopped in turn with SIGTERM while keys cross. The control sends no keys.
"""

import threading
import time

from bugs.rig import Faults, Net, Shape, bug, links
from bugs.rig.foreign import KeyManager, foreign, new_keys, relayed, write_bundles


@bug("W1561", "by-timing", "records a restart after a crash", seconds=30)
def at_a_gateway_under_load(control: bool) -> Faults:
    with Net() as net:
        zoe, ways = foreign("zoe", "alice", "bob"), links("west-north north-east west-east", 200)
        write_bundles(net, Shape({"west": ["alice"], "east": ["bob", zoe], "north": []}, ways, standbys=["east"]))
        peer, done = KeyManager(net), threading.Event()
        peer.on_keys = lambda call: [relayed(call)]
        net.install_all()
        net.wait_for_clean_status()

        def cross(machine: str) -> None:
            while not control and not done.wait(0.01):
                peer.send(new_keys(), "bob", machine)
                net.caller("alice").call("zoe", "enc_keys")

        machines = ["east", "east.standby"]
        threads = [threading.Thread(target=cross, args=(machine,), daemon=True) for machine in machines]
        for thread in threads:
            thread.start()
        for machine in 3 * machines:
            time.sleep(0.5)
            net.stop(machine)
            net.start(machine)
            net.settle()
        done.set()
        for thread in threads:
            thread.join()
        for line in net.run("audit verify").stdout.splitlines():
            if "after a crash" in line:
                yield f"nothing crashed, but {line}"
