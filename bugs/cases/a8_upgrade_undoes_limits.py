"""A file never undoes `restrict`, `cap`, `move` or `retire-link` (docs/operations.md), even one given before an upgrade.

Every process is stopped and upgraded, and the unchanged file is applied, which may be refused. The control starts on
this release.
"""

import tomllib
from dataclasses import replace

from bugs.releases import release
from bugs.rig import KEYBRAID, Faults, Net, bug, deploy, links, small, stage


def undone(net: Net) -> list[str]:
    joined = [set(link["ends"]) for link in tomllib.loads(net.must("export").stdout)["link"]]
    holds = {
        "restrict": net.caller("carol").call("bob", "enc_keys").status == 401,
        "cap": "max_bits_per_s" in net.apps()["alice"],
        "move": net.apps()["mover"]["node"] == "east",
        "retire-link": {"north", "south"} not in joined,
    }
    return [command for command in holds if not holds[command]]


@bug("A8", "open", "`restrict`", "`cap`", "`move`", "`retire-link`", seconds=12, releases=["7c3bf81"])
def by_apply(control: bool) -> Faults:
    shape = small(60, ["alice", "carol", "mover"], ["bob", "dave"])
    shape = replace(shape, links=[*links("north-south", 10), *shape.links])
    with deploy(shape, hosts=2, program=KEYBRAID if control else release("7c3bf81")) as net:
        for words in "restrict carol dave", "cap alice 256", "move mover --node east", "retire-link north south":
            net.must(*words.split())
        net.stop(*net.machines)
        net.program = KEYBRAID
        for name in net.machines:
            net.add(name, net[name].folder).start()
        net.settle()
        net.must("sync")
        stage(not undone(net), "the limits did not survive the upgrade itself")
        net.admin("apply", net.file)
        yield from (f"`apply` undid `{command}`" for command in undone(net))
