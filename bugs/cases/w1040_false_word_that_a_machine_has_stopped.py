"""The word that a machine has stopped is refused while another machine hears it (docs/operations.md).

West runs, and only the operator's way to it is cut. In the control it is stopped.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Faults, Net, Shape, bug, bundle, diamond, wait_for
from bugs.rig.lines import Line, Lines
from bugs.rig.operators import operators_ways


@contextmanager
def running(shape: Shape) -> Iterator[tuple[Net, Lines, Line]]:
    with bundle(shape) as net:
        lines, ways = Lines(net), operators_ways(net)
        net.install_all()
        net.caller("alice").issue("bob")
        yield net, lines, ways["west"]


@bug("W1040", "fixed", seconds=25)
def whose_neighbours_hear_it(control: bool) -> Faults:
    with running(diamond()) as (net, _, way):
        way.is_cut = True
        net.stop(*["west"] * control)
        for command in "move alice --node east --stopped", "evacuate west --to east --stopped", "replace-witnesses west":
            done = net.admin(*command.split())
            if (done.returncode == 2 and "has not stopped" in done.stderr) == control:
                yield f"{command} exited with {done.returncode}: {done.stdout} {done.stderr}"


@bug("W1040", "fixed", seconds=20)
def whose_partner_is_cut_off(control: bool) -> Faults:
    with running(diamond(standbys=["west"])) as (net, lines, way):
        net.must("hand-over", "west", "--to", "west")
        lines.set("west.standby", is_cut=True)
        wait_for("its partner to give up on it", lambda: not net["west.standby"].is_ready())
        net.caller("alice", "west").issue("bob")
        way.is_cut = True
        net.stop(*["west"] * control)
        done = net.admin("take-over", "west.standby")
        if (done.returncode == 2 and "has not stopped" in done.stderr) == control:
            yield f"take-over exited with {done.returncode}: {done.stdout} {done.stderr}"
