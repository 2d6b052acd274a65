"""Runs each probe twice, as it is and sabotaged, and prints the verdict."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from audit.cluster import Cluster
from audit.probes import PROBES, Broken
from audit.rig import Rig

Probe = Callable[[Rig, bool], Broken]
NAMES = [probe.__name__ for probe in PROBES]


async def findings(
    probe: Probe, sabotaged: bool, keybraid: Path, folder: Path
) -> list[str]:
    folder /= probe.__name__ + "-sabotaged" * sabotaged
    folder.mkdir()
    cluster = Cluster(keybraid, folder)
    try:
        return [broken async for broken in probe(Rig(cluster), sabotaged)]
    finally:
        await asyncio.to_thread(cluster.stop)


async def run(keybraid: Path, folder: Path, names: list[str]) -> bool:
    """Returns whether every promise held, and every sabotage was noticed."""
    held = True
    for probe in [p for p in PROBES if p.__name__ in names or not names]:
        broken, noticed = await asyncio.gather(
            *(
                findings(probe, sabotaged, keybraid, folder)
                for sabotaged in (False, True)
            )
        )
        verdict = f"BROKEN: {'; '.join(broken)}" if broken else "held"
        print(f"{probe.__name__}: {verdict}")
        print(f"    sabotaged: {'; '.join(noticed) or 'NOT NOTICED'}", flush=True)
        held &= not broken and bool(noticed)
    return held
