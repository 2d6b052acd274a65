"""Whenever surviving path supply exceeds demand, requests are served.

On real processes, two paths make 60 kbit/s, and one pair asks for 60% of that. From half a second after a fault is
over, no request may be refused.
"""

import json
import time

from bugs.rig import (
    Background,
    Faults,
    Net,
    bug,
    diamond,
    keybraid,
    must,
    now,
    scratch,
    tally,
    up,
    wait_for,
)


def steady(net: Net, with_tokens: bool = False) -> Background:
    alice, bob = net.client("alice"), net.client("bob")

    def action() -> str:
        reply = alice.call("bob", "enc_keys")
        if reply.keys:
            bob.token = reply.keys[0]["key_ID"] if with_tokens else None
            bob.collect("alice", reply.keys, seconds=0)
        return reply.outcome

    time.sleep(3)
    return Background(140, action)


def refusals(load: Background) -> Faults:
    over = now()
    time.sleep(14)
    if refused := [call for call in load.since(over + 0.5) if call.outcome != "ok"]:
        yield f"{tally(refused)}, until {refused[-1].began - over:.1f} s after the fault"


@bug("P6", "by-timing", "shortage", seconds=40)
def after_dry_links_are_healed() -> Faults:
    with up(diamond()) as net, steady(net) as load:
        time.sleep(8)
        for relay in "north", "south":
            must(net.run("fault", "link-cut", relay, "east"))
        wait_for("the links to run dry", lambda: load.calls[-1].outcome != "ok")
        time.sleep(2)
        for relay in "north", "south":
            must(net.run("fault", "link-heal", relay, "east"))
        yield from refusals(load)


@bug("P6", "by-timing", "shortage", seconds=52)
def after_an_empty_disk() -> Faults:
    """Bob has collected every key under an Idempotency-Key."""
    with up(diamond()) as net, steady(net, with_tokens=True) as load:
        time.sleep(30)
        net.kill("east")
        time.sleep(1)
        net["east"].wipe()
        net.start("east")
        yield from refusals(load)


@bug("P6", "open", "rekeys were missed", seconds=20, cores=1)
def after_every_node_restarts() -> Faults:
    """In the simulator, where CPU is free. Tidewater's supply is 1.28 times its demand throughout."""
    names = [f"s{n:02}" for n in range(1, 49)] + [f"r{n:02}" for n in range(1, 13)]
    for down_s in 0.2, 2:
        kills = ", ".join(f'{{ at_s = 8, kind = "node-kill", node = "{name}", for_s = {down_s} }}' for name in names)
        scenario = scratch() / "restart.toml"
        scenario.write_text(f'base = "steady"\nduration_s = 25\nfault = [{kills}]\n')
        if missed := json.loads(keybraid("simulate", scenario, "--json").stdout)["rekeys"]["missed"]:
            yield f"with every node down for {down_s} s, {missed} rekeys were missed"
