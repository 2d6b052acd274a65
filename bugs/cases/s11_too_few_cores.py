"""A machine that is short of CPU may refuse calls, but must answer each."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import pairwise

from bugs.rig import Background, Client, Faults, bug, diamond, keybraid, now, stage, up

CALLERS = 128
PATIENCE_S = 1
"""A drill takes a call that has no answer by then for hung."""


@bug("S11", "by-timing", "violations", seconds=70, cores=2)
def tidewater_with_standbys_on_two_cores() -> Faults:
    drilled = keybraid("drill", "steady", "--standbys", "--head-start", 10, "--duration", 20, "--json", timeout=200)
    stage(drilled.returncode != 2, drilled.stderr)
    if violations := json.loads(drilled.stdout)["violations"]:
        yield f"{len(violations)} violations, such as {violations[0]}"


@bug("S11", "open", "hung", seconds=25)
def a_site_with_almost_no_cpu(control: bool) -> Faults:
    """Both machines get a turn of 1 ms, or a few, in each 600. So a call hangs unless its first turn answers it."""
    with up(diamond(standbys=["west"], kbps=300)) as net:
        net.wait_for_clean_status()
        machines = net.machines_of("west")
        alices = [net.client("alice", machines[number % 2], timeout=10) for number in range(CALLERS)]
        for alice in alices:
            alice.connect()

        def ration() -> str:
            net.signal(signal.SIGSTOP, *machines)
            time.sleep(0.599)
            net.signal(signal.SIGCONT, *machines)
            time.sleep(0.001)
            return "ok"

        def waits(alice: Client) -> list[float]:
            ends = [now()]
            while ends[-1] < until:
                alice.call("bob", "enc_keys")
                ends.append(now())
            return [end - began for began, end in pairwise(ends)]

        with nullcontext() if control else Background(5, ration), ThreadPoolExecutor(CALLERS) as pool:
            until = now() + 6
            took = [wait for each in pool.map(waits, alices) for wait in each]
        if hung := sum(wait > PATIENCE_S for wait in took):
            yield f"{hung} of {len(took)} calls hung, for up to {max(took):.1f} s"
