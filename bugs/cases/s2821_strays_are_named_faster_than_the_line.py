"""S2821: after a move, a source names every key that was read under a token each 5 s, whatever its line carries."""

import itertools
import time

from bugs.rig import (
    Background,
    Faults,
    Net,
    Shape,
    bug,
    bundle,
    must,
    now,
    paths,
    rekey,
    run,
    stage,
    tally,
)

PAIRS = [(f"settlement-a-{number:03}", f"settlement-b-{number:03}") for number in range(20)]
BATCHES = 78
"""Each pair is just within the default `quota_keys`."""
SETTLES_S, WATCHED_S = 70, 30


def hold_to_ten_megabits(net: Net) -> None:
    """Each way, at each machine's port for other nodes. Applications and devices are not held."""
    commands = ["qdisc add dev lo root handle 1: htb default 1", "class add dev lo parent 1: classid 1:1 htb rate 40gbit"]
    for number, (name, (end, port)) in enumerate(itertools.product(net.nodes, [("dst", "dport"), ("src", "sport")]), 2):
        host, peer_port = net[name].address("peer")
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate 10mbit quantum 1600",
            f"qdisc add dev lo parent 1:{number} bfifo limit 100000",
            f"filter add dev lo parent 1: protocol ip u32 match ip {end} {host}/32 match ip {port} {peer_port} 0xffff flowid 1:{number}",
        ]
    must(run("tc", "-batch", "-", input="\n".join(commands)))


@bug("S2821", "open", "has not moved|keeps growing", seconds=125, cores=2, root=True, programs=["ip", "tc"])
def after_an_evacuation(control: bool) -> Faults:
    must(run("ip", "link", "set", "lo", "mtu", 1500, "gso_max_size", 4500))
    masters, slaves = zip(*PAIRS)
    west = [*masters, "nora", {"name": "carol", "priority": "critical"}]
    apps = {"west": west, "north": (), "south": ["bob", "ben"], "east": slaves}
    shape = Shape(apps, paths(20_000, "north", "south"), at_km={name: (km, 0) for km, name in enumerate(apps)})
    with bundle(shape) as net:
        tokens = itertools.count()
        net.install_all()
        net.set_limits(*net.nodes, reserve_s=2)
        net.settle()
        for names in PAIRS:
            master, slave = map(net.client, names)
            for _ in range(BATCHES):
                slave.token = None if control else next(tokens)
                stage(slave.collect(master.app, master.issue(slave.app, number=128)) == "ok", "a batch is collected")
            slave.call(master.app, "status")
        time.sleep(3)
        hold_to_ten_megabits(net)
        carol, bob, nora, ben = map(net.client, ["carol", "bob", "nora", "ben"])
        loads = {"critical": Background(10, lambda: rekey(carol, bob)), "normal": Background(10, lambda: rekey(nora, ben))}
        with loads["critical"], loads["normal"]:
            time.sleep(3)
            stage(all(load.calls[-1].outcome == "ok" for load in loads.values()), "the other pairs are served")
            net.must("evacuate", "east", "--to", "south")
            before = net["west"].megabytes()
            time.sleep(SETTLES_S)
            began, later = now(), net["west"].megabytes()
            time.sleep(WATCHED_S)
        last = net["west"].megabytes()
        for kind, load in loads.items():
            calls = load.since(began)
            print(f"{kind}: {tally(calls)}; west went from {before} to {later} and {last} MB")
            if (failed := sum(call.outcome != "ok" for call in calls)) > len(calls) / 20:
                yield f"{SETTLES_S} s after the move, a {kind} pair that has not moved lost {failed} of {len(calls)} rekeys"
        if last > later + 30:
            yield f"west's memory keeps growing: {before} MB, then {later}, then {last}"
