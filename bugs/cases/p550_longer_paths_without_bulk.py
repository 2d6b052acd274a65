"""What holds bulk back burns no key in a network that has no bulk."""

import json

from bugs.rig import Faults, bug, keybraid, must, scratch


@bug("P550", "open", "more link key", seconds=15, cores=1)
def on_links_that_drain() -> Faults:
    """In the simulator. Release 0.2.0 gave bulk a band of 15 s."""
    scenario = scratch() / "scenario.toml"
    network = ["--nodes", 24, "--pairs", 300, "--seed", 8, "--supply", 0.9]
    must(keybraid("generate", "mesh", *network, "--head-start-s", 40, "--duration-s", 120, "--dir", scenario.parent))

    def burnt(*options: str) -> int:
        report = json.loads(keybraid("simulate", scenario, "--json", *options, timeout=300).stdout)
        return int(report["link_bits"]["payload_in_keys"])

    if (excess := burnt() / burnt("--tune", "bulk_band_s=15") - 1) > 0.001:
        yield f"keys burnt {excess:.1%} more link key than with a wide band"
