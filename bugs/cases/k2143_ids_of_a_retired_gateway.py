"""A retired gateway's register lives on (docs/gateways.md#one-pair-for-each-id)."""

from bugs.rig import Faults, Shape, bug, bundle, links, stage, wait_for
from bugs.rig.foreign import ZOE, KeyManager, foreign, new_keys, wait_for_books
from bugs.rig.shapes import App


@bug("K2143", "fixed", seconds=15)
def at_a_gateway_that_was_no_neighbour(control: bool) -> Faults:
    """In the control the first gateway stays."""
    homes: dict[str, list[App]] = {"a": ["alice"], "b": ["bob"], "north": [foreign("yann", "bob")], "east": [ZOE]}
    with bundle(Shape(homes, links("a-b north-a north-b a-x b-y x-y east-x east-y", 200))) as net:
        first, second = KeyManager(net), KeyManager(net, gateway="north")
        net.install_all()
        wait_for_books(net)
        keys = first.relay(new_keys(8))
        stage(net.client("alice").collect("zoe", keys, 30) == "ok", "Alice collects her keys")
        net.must("revoke", "zoe")
        if not control:
            # This peer acknowledges no void. Both of the gateway's neighbours stay, so no ID is lost with it.
            net.must("retire-node", "east", "--force")
        wait_for("the second gateway", lambda: second.send(new_keys(), "bob", "north", "yann") == "relayed")
        if (said := second.send(keys, "bob", "north", "yann")) != "failed":
            yield f"Alice's keys were {said} for Bob"
