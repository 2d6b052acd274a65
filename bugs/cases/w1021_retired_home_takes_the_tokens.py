"""A token holds through a move and a lost disk, and no removal takes a needed copy of one (docs/api.md, CHANGELOG.md).

Alice moves to east, and her old home is retired. In the controls it stays.
"""

from collections.abc import Callable

from bugs.rig import Faults, Net, Shape, bug, deploy, links, stage

SHAPE = Shape(
    {"west": ["alice"], "east": [], "south": ["bob"]},
    links("west-north west-south north-east south-east north-south hub-north hub-south hub-east", 200),
)


def retry_after(lose_east: Callable[[Net], None], control: bool) -> Faults:
    with deploy(SHAPE) as net:
        alice = net.caller("alice")
        alice.token = "the call"
        first = alice.issue("bob")
        net.must("move", "alice", "--node", "east")
        stage(alice.issue("bob") == first, "the token follows her")
        if not control:
            stage(net.admin("retire-node", "west").returncode == 2, "west is needed for the key that waits")
            net.must("retire-node", "west", "--force")
        lose_east(net)
        if alice.issue("bob") != first:
            yield "the retry got a second key"


@bug("W1021", "fixed", seconds=30)
def then_the_new_home_is_replaced(control: bool) -> Faults:
    def replace(net: Net) -> None:
        net.wait_for_clean_status()
        net.must("replace", "east")
        net.install("east")

    yield from retry_after(replace, control)


@bug("W1021", "fixed", seconds=30)
def then_the_new_home_loses_its_disk(control: bool) -> Faults:
    def wipe(net: Net) -> None:
        net.wait_for_clean_status()
        net.kill("east")
        net["east"].wipe()
        net.start("east")

    yield from retry_after(wipe, control)
