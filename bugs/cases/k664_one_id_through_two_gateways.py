"""Each key ID goes to exactly one pair, whichever gateway it comes by."""

from bugs.rig import Faults, Key, Shape, bug, bundle, ids, links, wait_for
from bugs.rig.foreign import ZOE, KeyManager, foreign, new_keys, wait_for_books
from bugs.rig.shapes import App


def sent_again(silent: list[str]) -> Faults:
    """The two pairs have no machine in common."""
    homes: dict[str, list[App]] = {"west": ["alice"], "east": [ZOE], "north": [foreign("yann", "bob")], "south": ["bob"]}
    with bundle(Shape(homes, links("west-north north-east west-south south-east north-south", 200))) as net:
        first, second = KeyManager(net), KeyManager(net, gateway="north")
        net.install_all()
        wait_for_books(net)
        keys, bob = first.relay(new_keys(8)), net.client("bob")
        wait_for("the second gateway", lambda: second.send(new_keys(), "bob", "north", "yann") == "relayed")
        net.stop(*silent)

        def send_again(key: Key) -> object:
            wait_for("an answer", lambda: second.send([key], "bob", "north", "yann") in ("relayed", "failed"))
            reply = bob.insist("yann", "dec_keys", ids([key]))
            return "marked" if reply.keys and "keybraid_possible_repeat" in reply.marks else reply.status

        outcomes = list(map(send_again, keys))
        # A key is marked if the host has stalled for longer than the gateway waits.
        if 200 in outcomes or 400 not in outcomes:
            yield f"the second pair's slave got {outcomes}"
        net.start(*silent)
        if (outcome := net.client("alice").collect("zoe", keys, 30)) != "ok":
            yield f"the first pair's slave got {outcome}"


@bug("K664", "fixed", seconds=10)
def while_all_is_well() -> Faults:
    yield from sent_again([])


@bug("K664", "fixed", seconds=15)
def while_the_first_gateway_is_down() -> Faults:
    yield from sent_again(["east"])
