"""Links make 7% more than is asked for, in bursts 20 s apart, after a head start of one burst.

No rekey should be refused. As a first step, no more may be than at 7c3bf81. Its counts hold only while `generate` draws
the same networks.
"""

import json
import re

from bugs.rig import Faults, bug, keybraid, must, scratch


def refusals(shape: str, earlier: int) -> Faults:
    scenario = scratch() / "scenario.toml"
    options = ["--seed", 77, "--supply", 1.07, "--duration-s", 200, "--head-start-s", 20]
    must(keybraid("generate", shape, *options, "--dir", scenario.parent))
    scenario.write_text(re.sub(r"(?m)^burst_s = .*", "burst_s = 20", scenario.read_text()))
    refused = json.loads(keybraid("simulate", scenario, "--json", timeout=300).stdout)["rekeys"]["refused"]
    if refused > earlier:
        yield f"{refused} rekeys were refused, against {earlier}"


@bug("P16", "open", "rekeys were refused", seconds=60, cores=1)
def hub() -> Faults:
    yield from refusals("hub", earlier=566)


@bug("P16", "open", "rekeys were refused", seconds=60, cores=1)
def grid() -> Faults:
    yield from refusals("grid", earlier=559)


@bug("P16", "open", "rekeys were refused", seconds=60, cores=1)
def cities() -> Faults:
    yield from refusals("cities", earlier=345)
