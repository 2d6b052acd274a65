"""An ID that another pair has had gets `failed`, however a gateway's links change (docs/gateways.md)."""

import time
import tomllib

from bugs.rig import Faults, Shape, bug, bundle, ids, links, stage, within
from bugs.rig.foreign import ZOE, KeyManager, foreign, new_keys, wait_for_books
from bugs.rig.shapes import App, toml


@bug("K1741", "fixed", seconds=30)
def while_the_gateway_is_down() -> Faults:
    """One `apply` links it to three nodes that come earlier in the file than its neighbours."""
    homes: dict[str, list[App]] = {
        "a": ["alice"],
        "b": ["bob"],
        "c": [],
        "north": [foreign("yann", "bob")],
        "east": [ZOE],
    }
    with bundle(
        Shape(
            homes, links("a-b b-c c-north north-a a-x east-x east-y east-z x-y y-z", 50)
        )
    ) as net:
        first, second = KeyManager(net), KeyManager(net, gateway="north")
        net.install_all()
        wait_for_books(net)
        keys = first.relay(new_keys(8))
        stage(
            net.client("alice").collect("zoe", keys, 30) == "ok",
            "Alice collects her keys",
        )
        net.stop("east")
        file = tomllib.loads(net.must("export").stdout)
        file["link"] += [{"ends": [node, "east"], "kbps": 50} for node in "abc"]
        net.file.write_text(
            "".join(f"{key} = {toml(value)}\n" for key, value in file.items())
        )
        net.admin("apply", net.file, "--yes")
        time.sleep(8)
        if second.send(keys, "bob", "north", "yann") == "relayed":
            reply = net.client("bob").insist("yann", "dec_keys", ids(keys))
            yield f"Bob got {sum(it in keys for it in reply.keys)} of Alice's 8 keys, marked {reply.marks}"
        net.start("east")
        if not within(
            30, lambda: second.send(keys, "bob", "north", "yann") == "failed"
        ):
            yield "the IDs do not get `failed` once the gateway is back"


@bug("K1741", "fixed", seconds=30)
def while_the_former_keepers_retire() -> Faults:
    """The gateway is down, so its three new keepers wait for a former one."""
    homes: dict[str, list[App]] = {"a": ["alice"], "b": [], "c": [], "east": [ZOE]}
    shape = Shape(homes, links("a-b b-c c-a a-x b-y c-z east-x east-y east-z", 50))
    with bundle(shape) as net:
        peer = KeyManager(net)
        net.install_all()
        wait_for_books(net)
        peer.relay(new_keys())
        net.stop("east")
        file = tomllib.loads(net.must("export").stdout)
        file["link"] += [{"ends": [node, "east"], "kbps": 50} for node in "abc"]
        net.file.write_text(
            "".join(f"{key} = {toml(value)}\n" for key, value in file.items())
        )
        net.stop("z")
        net.admin("apply", net.file, "--yes")
        if "have yet to copy" not in (said := net.admin("retire-node", "x").stderr):
            yield f"a former keeper was not kept from retiring: {said}"
