"""A silent node is not retired while its witnesses could be hiding a later recorder (docs/operations.md)."""

from bugs.rig import (
    Client,
    Faults,
    Net,
    Shape,
    bug,
    deploy,
    links,
    stage,
    wait_for,
    within,
)

NEAR, FAR = ["west", "north", "south", "mid"], ["east", "relay"]
SHAPE = Shape(
    {"west": ["alice"], "north": (), "south": (), "mid": (), "east": ["bob"], "relay": ()},
    links("west-east west-relay relay-east north-east south-east mid-east", 300),
    at_km={it: (0, km) for km, it in enumerate(NEAR)} | {it: (400, km) for km, it in enumerate(FAR)},
)


def is_whole(net: Net, name: str) -> bool:
    held = Client("operator", net[name].address(), net.identity("operator")).ask("GET", "/admin/v1/holdings").body
    return bool(held) and any(it["node"] == 0 and it["is_whole"] for it in held["custody"]["recorded"])


@bug("W3080", "fixed", seconds=20)
def with_two_witnesses_down_and_one_restarted() -> Faults:
    with deploy(SHAPE) as net:
        witnesses = net["west"].settings()["witnesses"]
        stage(len(witnesses) == 5, witnesses)
        net.caller("alice").issue("bob")
        wait_for("a recorder", lambda: any(is_whole(net, it) for it in witnesses))
        net.kill("west")
        recorder, *down = sorted(NEAR[1:], key=lambda it: not is_whole(net, it))
        stage(is_whole(net, recorder), "its recorder is no neighbour")
        net.kill("relay", *down)
        net.start("relay")
        wait_for("the evacuation", lambda: "IDs carry on" in net.admin("evacuate", "west", "--to", "east", "--stopped").stdout)
        if not within(15, lambda: "a later recorder" in net.admin("retire-node", "west").stderr):
            yield "it was not refused for its witnesses"
