"""A running node closes no connection without an answer, and kept ones stay open.

Each of a site's 125 applications, or 20 in the control, has an HAProxy of its own, as docs/standbys.md advises. The
node's first machine stalls for 50 ms now and then, which is well within the recipe's 130 ms and causes no takeover.
"""

import re
import signal
import time

from bugs.rig import Client, Faults, bug, deploy, small, stage
from bugs.rig.haproxy import start_haproxy


@bug("S25", "by-timing", "connection cut", seconds=35, cores=4, programs=["haproxy"])
def one_haproxy_for_each_application(control: bool) -> Faults:
    with deploy(small(400), "--standbys", hosts=2) as net:
        net.must("set-balancer", "west", net["west"].address()[0])
        tls, count = net.identity("apps/alice"), 20 if control else 125
        apps = [Client("alice", start_haproxy(net, "west", number, "-n", 100), tls) for number in range(count)]
        time.sleep(4)
        for app in apps:
            app.issue("bob")
        for _ in range(25):
            net["west"].signal(signal.SIGSTOP)
            time.sleep(0.05)
            net["west"].signal(signal.SIGCONT)
            time.sleep(1)
            if cut := sum(app.call("bob", "enc_keys").outcome == "no answer" for app in apps):
                break
        logs = "".join(net.log(f"haproxy{number}") for number in range(count))
        was_too_long = net["west.standby"].total("takeovers_total") or re.search("is DOWN, reason: [^,]*timeout", logs)
        stage(not was_too_long, "a stall was too long")
        if cut:
            yield f"{cut} calls found their connection cut"
