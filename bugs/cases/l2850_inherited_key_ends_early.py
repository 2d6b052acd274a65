"""A key that an heir takes over and issues must wait a whole lifetime at its slave's node."""

import time

from bugs.rig import (
    Client,
    Faults,
    Net,
    Shape,
    bug,
    bundle,
    links,
    now,
    stage,
    wait_for,
)
from bugs.rig.lines import Lines

EDGES = links("west-relay relay-east west-one west-two one-two", 40)
SHAPE = Shape({"west": ["alice"], "east": ["bob"]}, EDGES, ["west"])
LIFETIME_S, UNISSUED_S = 60, 600


def ready_at_east(net: Net) -> int:
    operator = Client("operator", net["east"].address(), net.identity("operator"))
    return sum(it["unclaimed"] for it in operator.ask("GET", "/admin/v1/holdings").body["stocks"])


@bug("L2850", "open", "of a lifetime of", seconds=700)
def after_a_takeover(control: bool) -> Faults:
    """East is 130 ms away, and its only relay dies with one key ready. The control has no takeover."""
    with bundle(SHAPE) as net:
        Lines(net).set("east", round_trip_s=0.13)
        net.install_all()
        net.set_limits("west", "west.standby", "east", key_lifetime_s=LIFETIME_S)
        time.sleep(3)
        alice, bob = net.caller("alice"), net.caller("bob")
        stage(bob.collect("alice", alice.issue("bob")) == "ok", "the pair is served")
        time.sleep(1.5)
        net.kill("relay")
        while ready_at_east(net) > 1:
            stage(bob.collect("alice", alice.issue("bob")) == "ok", "a ready key is served")
            time.sleep(0.3)
        bound_by = now()
        time.sleep(90)
        stage(ready_at_east(net) == 1, "one key is ready")

        if not control:
            active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
            net.kill(active)
            wait_for("the takeover", net[standby].is_active)
            net.start(active)
        time.sleep(bound_by + UNISSUED_S + LIFETIME_S - 25 - now())

        reply, issued_at = alice.insist("bob", "enc_keys", {}, 2), now()
        print("Alice got", reply.outcome)
        stage(control or reply.keys, "the heir issues the ready key")
        if reply.keys:
            time.sleep(32)
            outcome = bob.collect("alice", reply.keys, seconds=10)
            print([(it["event"], it["time"]) for it in net.trail("--id", reply.keys[0]["key_ID"])])
            if outcome != "ok":
                yield f"Bob got {outcome} for a key that had had {now() - issued_at:.0f} s of a lifetime of {LIFETIME_S} s"


@bug("L2850", "open", "of a lifetime of", seconds=700)
def during_a_cut(control: bool) -> Faults:
    """Links have key throughout. West takes over while east is cut off. The control has the cut and no takeover."""
    with bundle(SHAPE) as net:
        lines = Lines(net)
        lines.set("east", round_trip_s=0.13)
        net.install_all()
        net.set_limits("west", "west.standby", "east", key_lifetime_s=LIFETIME_S)
        time.sleep(3)
        alice, bob = net.caller("alice"), net.caller("bob")
        stage(bob.collect("alice", alice.issue("bob")) == "ok", "the pair is served")
        time.sleep(3)
        bound_by = now()
        lines.set("east", is_cut=True)
        time.sleep(90)
        active, standby = sorted(net.machines_of("west"), key=lambda name: not net[name].is_active())
        if not control:
            net.kill(active)
            wait_for("the takeover", net[standby].is_active)
            net.start(active)
        time.sleep(bound_by + UNISSUED_S + LIFETIME_S - 25 - now())

        lines.set("east", round_trip_s=0.13)
        keys, issued_at = alice.issue("bob"), now()
        time.sleep(32)
        if (outcome := bob.collect("alice", keys, seconds=10)) != "ok":
            yield f"Bob got {outcome} for a key that had had {now() - issued_at:.0f} s of a lifetime of {LIFETIME_S} s"
