"""`--stopped` is refused while any machine that answers hears the node (docs/threat-model.md).

West runs, and is cut off from the operator and its two neighbours, but not from east. In the control they hear it too.
"""

from subprocess import CompletedProcess

from bugs.cases.w1040_false_word_that_a_machine_has_stopped import running
from bugs.rig import Faults, bug, sites, wait_for


@bug("W1083", "fixed", seconds=25)
def that_is_no_neighbour(control: bool) -> Faults:
    with running(sites()) as (net, lines, way):
        way.is_cut = True
        for neighbour in "north", "south":
            lines.lines[frozenset(("west", neighbour))].is_cut = not control
        # The neighbours take some seconds to miss it.
        def is_past_the_neighbours() -> bool:
            tries.append(net.admin("move", "alice", "--node", "south", "--stopped"))
            return control or tries[-1].returncode != 2 or '"east" hears it' in tries[-1].stderr

        tries: list[CompletedProcess[str]] = []
        wait_for("only east to hear it", is_past_the_neighbours)
        if tries[-1].returncode != 2:
            yield "move --stopped went ahead, although east heard west"
