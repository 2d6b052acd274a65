"""A 401 is final, so a node that may have missed an enrolment must not give one.

West is down while Alice gets a new key, and starts while all the others are down. In the control they run.
"""

from bugs.rig import Client, Faults, Net, bug, deploy, diamond, stage, wait_for
from bugs.rig.operators import Operators, request


def judge(net: Net, new: Client, bystander: Client, control: bool) -> Faults:
    others = [] if control else ["north", "south", "east"]
    net.kill(*others)
    net.start("west")
    wait_for("west to serve", lambda: bystander.call("bob", "status").status == 200)
    if new.insist("bob", "status", seconds=2).status == 401:
        yield "the new certificate got 401"


@bug("W532", "fixed", seconds=10)
def at_a_node_that_hears_nobody(control: bool) -> Faults:
    with deploy(diamond()) as net:
        old = net.caller("alice")
        net.must("enrol", "wendy", "--node", "west")
        net.must("revoke", "alice")
        net.kill("west")
        stage(net.admin("enrol", "alice", "--node", "west").returncode == 1, "the enrolment was not saved")
        yield from judge(net, net.caller("alice"), net.caller("wendy"), control)
        if (outcome := old.insist("bob", "status").outcome) != "401":
            yield f"the revoked certificate got {outcome}"


@bug("W532", "fixed", seconds=10)
def for_a_key_that_was_approved_meanwhile(control: bool) -> Faults:
    with deploy(diamond()) as net:
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin()
        net.kill("west")
        made = request("alice", "--role", "application", "--key", operators.keys / "new.key")
        signed = operators.change("sign", made, "--role", "application", "--out", operators.keys / "new.pem")
        stage("In force on" in signed.stdout, "the new key is approved")
        yield from judge(net, operators.caller("alice", "west", "new"), operators.caller("alice", "west"), control)
