"""Links make 7% more than is asked for, in bursts 20 s apart, after a head start of one burst.

No rekey should be refused. As a first step, no more may be than at 7c3bf81. Its counts hold only while `generate` draws
the same networks.
"""

import json
import re

from bugs.rig import Faults, bug, keybraid, must, scratch

EARLIER = {"hub": 566, "grid": 559, "cities": 345}


@bug("P16", "open", "rekeys were refused", seconds=20, cores=1)
def young_links() -> Faults:
    for shape, earlier in EARLIER.items():
        scenario = scratch() / "scenario.toml"
        options = ["--seed", 77, "--supply", 1.07, "--duration-s", 200, "--head-start-s", 20]
        must(keybraid("generate", shape, *options, "--dir", scenario.parent))
        scenario.write_text(re.sub(r"(?m)^burst_s = .*", "burst_s = 20", scenario.read_text()))
        refused = json.loads(keybraid("simulate", scenario, "--json").stdout)["rekeys"]["refused"]
        if refused > earlier:
            yield f"on {shape}, {refused} rekeys were refused, against {earlier}"
