"""After `take-over`, the counts of `report` are right, or within their stated doubt."""

import json
import time

from bugs.rig import Background, Faults, bug, deploy, rekey, small, stage, wait_for


@bug("W2892", "by-timing", "with 0 in doubt", seconds=30)
def by_a_standby_that_was_behind(control: bool) -> Faults:
    """In the control the active machine stops in order."""
    with deploy(small(200, standbys=["west"])) as net:
        alice, bob = net.caller("alice"), net.caller("bob")
        with Background(50, lambda: rekey(alice, bob)) as load:
            time.sleep(2)
            active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
            net.kill(standby)
            time.sleep(2.3)
            (net.stop if control else net.kill)(active)
            net.start(standby)
            wait_for("the takeover", lambda: net.admin("take-over", "--all").returncode == 0 and net[standby].is_active())
            net.start(active)
            net.settle()
            time.sleep(2)
        time.sleep(2)
        done = net.run("report", "--json")
        stage(done.returncode == 0, done.stderr)
        (pair,), served = json.loads(done.stdout)["pairs"], sum(call.outcome == "ok" for call in load.calls)
        print(served, pair)
        if pair["keys"] < served and not pair["in_doubt"]:
            yield f"it counts {pair['keys']} keys with 0 in doubt, although {served} were served"
