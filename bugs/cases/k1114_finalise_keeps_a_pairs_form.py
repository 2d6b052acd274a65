"""`finalise` moves `version_4_ids` from a gateway's settings and books into the enrolment (docs/gateways.md).

CI has no release 0.4.0, so the network only starts with its formats.
"""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from uuid import UUID

from bugs.rig import Faults, Net, bug, bundle, diamond, stage
from bugs.rig.foreign import KeyManager, foreign, wait_for_books

SETTING = "version_4_ids = true\n"


def version(net: Net, master: str) -> int | None:
    return UUID(net.client(master).issue("zoe")[0]["key_ID"]).version


@contextmanager
def with_the_setting_removed(masters: list[str]) -> Iterator[Net]:
    """Alice has had a key with it."""
    with bundle(diamond(200, masters, [foreign("zoe", *masters)])) as net:
        network = json.loads((net.dir / "map.json").read_text())
        (net.dir / "map.json").write_text(
            json.dumps(network | {"formats": {"protocol": 5, "store": 6}})
        )
        net.must("--offline", "sync")
        KeyManager(net, SETTING)
        net.install_all()
        wait_for_books(net)
        stage(version(net, "alice") == 4, "the setting holds before `finalise`")
        net.stop("east")
        file = net["east"].folder / "gateway.toml"
        file.write_text(file.read_text().replace(SETTING, ""))
        net.start("east")
        net.wait_for_clean_status()
        yield net


@bug("K1114", "fixed", seconds=15)
def from_the_books() -> Faults:
    with with_the_setting_removed(["alice"]) as net:
        if (
            "version_4_ids" not in net.must("finalise").stdout
            or version(net, "alice") != 4
        ):
            yield "the pair lost its form at `finalise`"


@bug("K1114", "fixed", seconds=15)
def unless_its_pairs_differ() -> Faults:
    with with_the_setting_removed(["alice", "bob"]) as net:
        stage(version(net, "bob") == 8, "Bob's first key has the other form")
        if "both version 4 and version 8" not in net.admin("finalise").stderr:
            yield "`finalise` changed a pair's form"
