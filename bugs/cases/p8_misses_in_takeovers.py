"""Rekeys must be served while sites change machines, if a path with key survives.

These replay seeds of the fault search. Any change to the protocol's timing can move the bug to other seeds, about one
in 10,000, so search for new ones before calling it fixed.
"""

import re

from bugs.rig import Faults, bug, keybraid

SEEDS = {
    "a `Declined` with level 0 makes a full link look empty for 1 s": [450225360],
    "the source refuses at once while its relays' links are 1 ms from being back": [450278847],
    "shipments wait for a second lane until the request is out of time": [
        450020084,
        450056532,
        450182232,
        450191820,
        450230895,
        450272836,
    ],
    "the simulator's client drops a call that the other machine is about to serve": [450164406],
}


@bug("P8", "open", "missed a rekey", seconds=10, cores=1)
def seeds_that_miss() -> Faults:
    for cause, seeds in SEEDS.items():
        for seed in seeds:
            if "missed a rekey" in keybraid("search", "--seed", seed).stdout:
                yield f"seed {seed} missed a rekey: {cause}"


@bug("P8", "open", "refused at once", seconds=3, cores=1)
def a_pair_yields_to_itself() -> Faults:
    """After one refusal at the deadline, the same pair is refused at once with keys in stock."""
    for seed, node, end_s in (450008855, 7, 8.3), (450272836, 13, 8.4):
        trace = keybraid("search", "--seed", seed, f"--trace={node}", "--trace-from", 7.8, "--trace-to", end_s).stderr
        asked = set(re.findall(r"(?m)^([\d.]+) node \w+ Issue\(RequestId\((\d+)\)", trace))
        refused = set(re.findall(r"(?m)^([\d.]+) node \w+ Reply\(RequestId\((\d+)\), Err\(Refused\(Shortage", trace))
        for at, _ in sorted(asked & refused):
            yield f"in seed {seed}, a call was refused at once at {at} s"
