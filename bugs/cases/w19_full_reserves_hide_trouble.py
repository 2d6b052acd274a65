"""Full reserves must not hide a shortage.

Small reserves stand in for the 40 minutes that they take to fill. In the control they keep their default size.
"""

import json
import time

from bugs.rig import Background, Faults, bug, diamond, rekey, up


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
