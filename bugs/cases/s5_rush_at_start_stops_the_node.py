"""A node with few open files must turn a rush of callers away, and not stop as it does for a bad disk."""

import socket
import time

from bugs.rig import Faults, bug, ring, stage, up


@bug("S5", "by-timing", "Too many open files|unable to open", seconds=8, programs=["prlimit"])
def more_callers_than_files() -> Faults:
    with up(ring(a=["alice"], b=[], c=["carol"])) as net:
        net.stop("c")
        net["c"].start("prlimit", "--nofile=256:256")
        stage(net["c"].comes_up(), "the node did not start")
        address = net["c"].address()
        callers = [socket.create_connection(address) for _ in range(300)]
        time.sleep(4)
        if not net["c"].is_alive():
            yield f"{len(callers)} callers stopped the node: {net['c'].last_words()}"
