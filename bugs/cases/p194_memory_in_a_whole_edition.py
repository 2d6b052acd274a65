"""A node needs under 256 MB for a million applications. This has a quarter of them, with no certificates."""

import json
import re
from pathlib import Path

from bugs.rig import Faults, Shape, bug, bundle, links

COUNT, LIMIT_MB = 250_000, 64


@bug("P194", "open", "took .* MB", seconds=25)
def its_peak_is_within_the_goal() -> Faults:
    with bundle(Shape({"a": ["alice"], "b": ["bob"]}, links("a-b", 100))) as net:
        net.install_all()
        empty = net["b"].megabytes()
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"application-{n:07}", "node": "a"}) + "\n" for n in range(COUNT))
        for change in ["sync"], ["cap", "alice", 1000], ["sync"]:
            net.must(*change)
        [peak_kb] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{net['b'].pid}/status").read_text())
        if (more := int(peak_kb) // 1024 - empty) > LIMIT_MB:
            yield f"the applications took {more} MB"
