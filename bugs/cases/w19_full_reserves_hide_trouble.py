"""Full reserves must hide neither a cut link nor a shortage.

Small reserves stand in for the 40 minutes that they take to fill. In each control they keep their default size.
"""

import json
import time

from bugs.rig import Background, Faults, bug, diamond, must, rekey, up, within


@bug("W19", "open", "no alarm", seconds=75)
def a_cut_link(control: bool) -> Faults:
    """docs/try.md promises an alarm within 20 s. This allows twice that."""
    with up(diamond()) as net:
        if not control:
            net.reload_limits(reserve_s=10)
        time.sleep(30)
        must(net.run("fault", "link-cut", "west", "north"))
        if not within(40, lambda: any(net[name].alarms() for name in net.nodes)):
            yield "no alarm within 40 s"
        elif net.status().returncode != 1:
            yield "`status` does not exit with 1"


@bug("W19", "open", "gives a bound of", seconds=115)
def the_plan_of_a_running_network(control: bool) -> Faults:
    """The two paths make 60 kbit/s, and the pair takes 120."""
    with up(diamond()) as net:
        if not control:
            net.reload_limits(reserve_s=40)
        time.sleep(85)
        alice, bob = net.client("alice"), net.client("bob")
        with Background(10, lambda: rekey(alice, bob, number=47)):
            time.sleep(15)
            phase = json.loads(net.run("plan", "--json").stdout)["phases"][0]
        if (bound := phase["supply"] * phase["demand_kbps"]) > 1.25 * 60:
            yield f"`plan --dir` gives a bound of {bound:.0f} kbit/s"
