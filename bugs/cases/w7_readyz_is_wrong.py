"""`/readyz` gives 200 while this machine can issue keys, and otherwise 503 (docs/api.md)."""

import time
from collections import Counter
from dataclasses import replace

from bugs.rig import Faults, bug, deploy, links, must, paths, ring, small, up
from bugs.rig.haproxy import start_haproxy


@bug("W7", "fixed", seconds=22, programs=["cc"])
def ready_while_the_disk_hangs() -> Faults:
    with up(ring(a=["alice"], b=[], c=["carol"], d=[]), shim=True) as net:
        net.stop("c")
        net.start("c")
        net.settle("c")
        net["c"].delay_syncs(-1)
        time.sleep(15)
        seen = Counter(net.caller("carol", timeout=2).call("alice", "enc_keys").outcome for _ in range(10))
        if net["c"].is_ready() and not seen["ok"]:
            yield f"/readyz gives 200, and enc_keys gets {dict(seen)}"


@bug("W7", "fixed", seconds=30, programs=["haproxy"])
def haproxy_drops_a_serving_site() -> Faults:
    """East's voters are down, and its link to west is up. It hands over in good order, which needs no voter."""
    shape = replace(small(), links=links("west-east", 60) + paths(60, "north", "south"))
    with deploy(shape, "--standbys", hosts=2) as net:
        net.must("set-balancer", "east", net["east"].address()[0])
        balancer = "https://{}:{}".format(*start_haproxy(net, "east"))
        must(net.key("bob", balancer, "new", "alice"))
        net.kill("north", "south")
        time.sleep(2)
        net.admin("hand-over", "east")
        time.sleep(10)
        made = must(net.key("alice", net.urls("west"), "new", "bob")).stdout.split()[0]
        for words in ["new", "alice"], ["collect", "alice", made]:
            through, direct = net.key("bob", balancer, *words), net.key("bob", net.urls("east"), *words)
            if through.returncode and not direct.returncode:
                yield f"`key {words[0]}` is served directly, but not through HAProxy: {through.stderr.strip()}"
