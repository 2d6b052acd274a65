"""A silent machine is not taken for dead while its partner or a neighbour hears it (docs/operations.md).

A site's standby is off or cut off, and only the operator cannot reach the machine that serves.
"""

from collections.abc import Callable

from bugs.rig import Faults, Net, Shape, bug, bundle, links, must, run, wait_for
from bugs.rig.lines import Lines


def replace_the_active_machine(lose_standby: Callable[[Net, Lines, str], None]) -> Faults:
    with bundle(Shape({"a": ["alice"], "b": [], "c": ["carol"]}, links("a-b b-c c-a", 100), ["c"])) as net:
        lines = Lines(net)
        net.install_all()
        active, standby = sorted(net.machines_of("c"), key=lambda name: not net[name].is_active())
        lose_standby(net, lines, standby)
        wait_for("it to serve alone", lambda: not net[active].total("covered"))
        net.caller("carol").issue("alice")
        host, port = net[active].address()
        rule = f"type filter hook output priority 0; ip daddr {host} tcp dport {port} drop;"
        must(run("nft", "-f", "-", input=f"table ip cut {{ chain out {{ {rule} }}; }}\n"))
        replace = net.admin("replace", active)
        if replace.returncode != 2 or "hears it" not in replace.stderr:
            yield f"replace exited with {replace.returncode} for a machine that was serving: {replace.stderr}"


@bug("L90", "fixed", seconds=30, root=True, programs=["nft"])
def its_standby_is_off() -> Faults:
    yield from replace_the_active_machine(lambda net, _, standby: net.kill(standby))


@bug("L90", "fixed", seconds=30, root=True, programs=["nft"])
def its_standby_is_cut_off() -> Faults:
    yield from replace_the_active_machine(lambda _, lines, standby: lines.set(standby, is_cut=True))
