"""An ID that another pair has had gets `failed`, at any gateway (docs/gateways.md)."""

from bugs.rig import Faults, Key, Shape, bug, bundle, ids, links, stage, wait_for
from bugs.rig.foreign import ZOE, KeyManager, foreign, new_keys, wait_for_books
from bugs.rig.shapes import App

ZOE_AT_NORTH = "enrol zoe --node north --behind abroad --peer alice"


def sent_again_after(*changes: str, has_another_pair: bool = False) -> Faults:
    homes: dict[str, list[App]] = {
        "west": ["alice"],
        "east": [ZOE],
        "north": [foreign("yann", "bob")],
        "south": ["bob"],
    }
    if has_another_pair:
        homes["east"].append(foreign("xavier", "bob"))
    with bundle(
        Shape(
            homes, links("west-north north-east west-south south-east north-south", 200)
        )
    ) as net:
        first, second = KeyManager(net), KeyManager(net, gateway="north")
        net.install_all()
        wait_for_books(net)
        keys, bob = first.relay(new_keys(8)), net.client("bob")
        stage(
            net.client("alice").collect("zoe", keys, 30) == "ok",
            "Alice collects her keys",
        )
        for change in changes:
            net.must(*change.split())
        wait_for_books(net)
        net.stop(*["east"] * has_another_pair)
        wait_for(
            "the second gateway",
            lambda: second.send(new_keys(), "bob", "north", "yann") == "relayed",
        )

        def is_given_again(key: Key) -> bool:
            wait_for(
                "an answer",
                lambda: (
                    second.send([key], "bob", "north", "yann") in ("relayed", "failed")
                ),
            )
            reply = bob.insist("yann", "dec_keys", ids([key]))
            return [it["key"] for it in reply.keys] == [
                key["key"]
            ] and "keybraid_possible_repeat" not in reply.marks

        if twice := sum(map(is_given_again, keys)):
            yield f"Bob got {twice} of Alice's 8 keys, with no mark"


@bug("K1093", "fixed", seconds=10)
def through_another_gateway(control: bool) -> Faults:
    """In the control Alice is not revoked."""
    yield from sent_again_after(*([] if control else ["revoke alice"]))


@bug("K1093", "fixed", seconds=10)
def after_its_master_is_revoked() -> Faults:
    yield from sent_again_after("revoke zoe")


@bug("K1093", "fixed", seconds=10)
def while_its_gateway_is_down_and_has_another_pair(control: bool) -> Faults:
    yield from sent_again_after(
        *([] if control else ["revoke alice"]), has_another_pair=True
    )


@bug("K1093", "fixed", seconds=10)
def once_its_master_is_enrolled_elsewhere() -> Faults:
    yield from sent_again_after(
        "revoke zoe", "revoke alice", "enrol alice --node south", ZOE_AT_NORTH
    )


@bug("K1093", "fixed", seconds=10)
def while_its_gateway_is_down_and_the_directory_has_dropped_the_pair(
    control: bool,
) -> Faults:
    yield from sent_again_after(
        "revoke alice",
        *([] if control else ["restrict zoe bob"]),
        has_another_pair=True,
    )
