"""A few seconds after its keys have expired, a token gets new ones."""

from bugs.rig import Faults, Shape, bug, deploy, links, wait_for, within

SHAPE = Shape(
    {"west": ["alice", {"name": "walt", "recovery": "north"}], "east": ["bob"], "north": (), "south": ()},
    links("west-north west-south north-east south-east north-south", 200),
)


@bug("P1004", "fixed", seconds=50)
def after_its_keys_expire(control: bool) -> Faults:
    """In the control, west restarts before it is recovered."""
    with deploy(SHAPE) as net:
        net.set_limits("west", key_lifetime_s=8)
        alice = net.caller("alice")
        alice.token = "first"
        first = alice.issue("bob")
        net.must("move", "alice", "--node", "south")

        net.kill("west")
        if not control:
            wait_for("the recovery", lambda: "recovered" in net["north"].alarms())
        net.start("west")
        net.settle()
        wait_for("the key to expire", lambda: alice.call("bob", "enc_keys").keys != first)
        if not within(25, lambda: alice.call("bob", "enc_keys").keys not in ([], first)):
            yield f"the retry still gets {alice.call('bob', 'enc_keys').outcome}"
