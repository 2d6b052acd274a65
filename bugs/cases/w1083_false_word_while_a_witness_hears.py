"""`--stopped` is refused while any machine that answers hears the node (docs/threat-model.md).

West runs, and is cut off from the operator and its two neighbours, but not from east. In the control they hear it too.
"""

from bugs.cases.w1040_false_word_that_a_machine_has_stopped import running
from bugs.rig import Faults, bug, sites, stage, within


@bug("W1083", "open", "although east heard west", seconds=25)
def that_is_no_neighbour(control: bool) -> Faults:
    with running(sites()) as (net, lines, way):
        way.is_cut = True
        for neighbour in "north", "south":
            lines.lines[frozenset(("west", neighbour))].is_cut = not control
        edition = net["west"].folder / "edition.json"
        before = edition.read_bytes()
        if within(
            0 if control else 30,
            lambda: (
                net.admin("move", "alice", "--node", "south", "--stopped").returncode
                != 2
            ),
        ):
            stage(
                within(30, lambda: edition.read_bytes() != before),
                "east passes the move on to west",
            )
            yield "move --stopped went ahead, although east heard west"
