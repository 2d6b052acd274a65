"""One node at a time issues to a master, and its IDs rise (docs/recovery.md), also while two changes race.

One operator gives Anna a recovery node. Later another sends Alice back to west, and only west takes that change.
"""

import time

from bugs.cases.l684_pull_forgets_a_recovery import anna_wherever_she_is_served, shape
from bugs.rig import Faults, Net, bug, deploy, stage, wait_for, within


def is_recovered_in_an_outage(net: Net, master: str) -> bool:
    """West has first had some seconds to tell its witnesses whom they guard."""
    time.sleep(5)
    net.kill("west")
    caller = net.caller(master, "east")
    is_recovered = within(15, lambda: caller.call("bob", "status").status == 200)
    net.start("west")
    net.settle()
    return is_recovered


@bug("W1190", "fixed", seconds=60)
def two_nodes_issue_to_one_master(control: bool) -> Faults:
    """In the control, Anna's change is signed after Alice's."""
    with deploy(shape(False)) as net:
        wait_for("Alice's recovery", lambda: is_recovered_in_an_outage(net, "alice"))
        second, rest = net.second_directory(), [name for name in net.nodes if name != "west"]
        net.file.write_text(shape(True).text())
        if not control:
            net.must("--offline", "apply", net.file)

        def is_sent_back() -> bool:
            """Only once west has heard of the recovery."""
            net.start(*(name for name in rest if not net[name].is_alive()))
            net.settle()
            time.sleep(3)
            net.kill(*rest)
            return '"west": 1' in net.admin("evacuate", "west", "--back", dir=second).stdout

        wait_for("Alice's return", is_sent_back)
        wait_for("west to have it", lambda: 'not updated: node "west"' not in net.admin("sync", dir=second).stderr)
        net.kill("west")
        if control:
            net.must("--offline", "apply", net.file)
        net.start(*rest)
        wait_for("the rest to have Anna's change", lambda: "In force on 7 of 8" in net.admin("sync").stdout)
        net.start("west")
        net.settle()
        if not control:
            wait_for("east to take Anna for recovered", lambda: is_recovered_in_an_outage(net, "anna"), 90)
        replies = [net.caller("anna", node).insist("bob", "enc_keys", seconds=1) for node in ["west", "east"] * 10]
        keys = [key for reply in replies for key in reply.keys]
        stage(keys, "no node serves Anna")
        wait_for("the race to be settled", lambda: net.admin("pull").returncode == 0)
        keys += anna_wherever_she_is_served(net).issue("bob")
        if (ids := [key["key_ID"] for key in keys]) != sorted(set(ids)):
            yield f"west and east gave Anna keys in turn, and her ID fell: {ids}"
        if (outcome := net.caller("bob").collect("anna", keys, 10)) != "ok":
            yield f"Bob got {outcome} for acknowledged keys"


@bug("W1190", "fixed", seconds=15)
def a_first_recovery_node_keeps_keys_and_tokens() -> Faults:
    """It begins a new stay at the same home."""
    with deploy(shape(False)) as net:
        anna, bob = net.caller("anna"), net.caller("bob")
        anna.token = "the call"
        hers, his = anna.issue("bob"), bob.issue("anna")
        net.file.write_text(shape(True).text())
        net.must("apply", net.file)
        if anna.issue("bob") != hers:
            yield "the retry got a second key"
        anna.token = "another"
        if anna.issue("bob")[0]["key_ID"] <= hers[0]["key_ID"]:
            yield "her ID fell"
        anna.token = None
        if (outcomes := (anna.collect("bob", his, 10), bob.collect("anna", hers, 10))) != ("ok", "ok"):
            yield f"acknowledged keys got {outcomes}"
