"""Advice that is wrong as printed. The control leaves its trigger out."""

import time

from bugs.rig import Faults, bug, deploy, sites


@bug("W21", "open", "relays that are running", seconds=16)
def advice_after_a_blackout(control: bool) -> Faults:
    """Naming a node to `replace-witnesses` is the operator's word that it has stopped."""
    with deploy(sites(standbys=["west", "east"])) as net:
        net.kill(*net.machines)
        net.start(
            *(name for name in net.machines if control or name not in ("west", "east"))
        )
        time.sleep(8)
        if {"north", "south"} & set(
            net.status()
            .stdout.partition(" replace-witnesses ")[2]
            .partition("`")[0]
            .split()
        ):
            yield "`status` advises `replace-witnesses` for relays that are running"
