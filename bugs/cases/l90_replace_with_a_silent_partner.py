"""A silent machine is not taken for dead while its partner or a neighbour hears it (docs/operations.md).

A site's standby is off, and only the operator cannot reach the machine that serves. In the control it has no standby.
"""

from bugs.rig import Faults, Shape, bug, deploy, links, must, run


@bug("L90", "open", "shut out a machine that was serving", seconds=60, root=True, programs=["nft"])
def its_standby_is_off(control: bool) -> Faults:
    with deploy(Shape({"a": ["alice"], "b": [], "c": ["carol"]}, links("a-b b-c c-a", 100), [] if control else ["c"])) as net:
        active, *standbys = sorted(net.machines_of("c"), key=lambda name: not net[name].is_active())
        net.kill(*standbys)
        carol, (host, port) = net.caller("carol"), net[active].address()
        carol.issue("alice")
        rule = f"type filter hook output priority 0; ip daddr {host} tcp dport {port} drop;"
        must(run("nft", "-f", "-", input=f"table ip cut {{ chain out {{ {rule} }}; }}\n"))
        replace = net.admin("replace", active)
        must(run("nft", "delete", "table", "ip", "cut"))
        if replace.returncode != 2:
            yield f"replace exited with {replace.returncode}, and shut out a machine that was serving"
