"""A peer that sends an ID again with other bytes is not told `relayed`."""

from bugs.rig import Faults, bug, bundle, diamond, stage, within
from bugs.rig.foreign import ZOE, KeyManager, new_keys


@bug("W790", "fixed", seconds=10)
def after_a_restart(control: bool) -> Faults:
    with bundle(diamond(200, ["alice"], [ZOE])) as net:
        peer = KeyManager(net)
        net.install_all()
        keys, alice = peer.relay(new_keys()), net.client("alice")
        stage(
            [alice.collect("zoe", keys) for _ in range(2)] == ["ok", "400"],
            "the key is collected and erased",
        )
        if not control:
            net.stop("east")
            net.start("east")
        if within(
            30,
            lambda: peer.send([keys[0] | {"key": new_keys()[0]["key"]}]) == "relayed",
        ):
            yield "other bytes were called relayed"
