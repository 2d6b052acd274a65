"""A node that locks its memory has its allocator reuse freed pages at once, however it was started.

The creep itself takes a quarter of an hour to stand out from the noise, so this looks at its cause.
"""

import re
from pathlib import Path

from bugs.rig import Faults, bug, deploy, small, stage


@bug("S2421", "fixed", seconds=10, root=True)
def without_the_packages_setting(control: bool) -> Faults:
    """The control has the package's setting. It cannot be staged where memory may not be locked."""
    with deploy(small()) as net:
        net.stop("west")
        net["west"].start("env", "MALLOC_CONF=stats_print:true" + ",dirty_decay_ms:0" * control)
        net.settle("west")
        stage(re.search(r"VmLck:\s*[1-9]", Path(f"/proc/{net['west'].pid}/status").read_text()), "its memory is locked")
        net.stop("west")
        delays = re.findall(r"arenas.dirty_decay_ms: (-?\d+)", net["west"].log.read_text())
        stage(delays, "the allocator reports as the node ends")
        if delays != ["0"]:
            yield f"its allocator sets freed pages aside after {delays[0]} ms, although they are locked"
