"""A machine's key goes into a token as docs/hsm.md says."""

import json
import shutil

from bugs.rig import Faults, bug, bundle, diamond, keybraid, must, scratch
from bugs.rig.hsm import Hsm
from bugs.rig.operators import request

PROGRAMS = ["cc", "softhsm2-util"]
READ_ONLY = "unshare", "-m", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"'


@bug("W2122", "fixed", seconds=15, root=True, programs=PROGRAMS)
def a_read_only_bundle_still_has_its_next_key() -> Faults:
    hsm = Hsm()
    with bundle(diamond()) as net:
        source, folder = net.dir / "nodes/west", shutil.copytree(net.dir / "nodes/west", scratch() / "west")
        made = request("--config", folder / "node.toml", "--key", hsm.uri("west"))
        net.must("--offline", "sign", made, "--role", "node", "--out", scratch() / "node.pem")
        shutil.copytree(source, folder, dirs_exist_ok=True)
        must(keybraid("storage-key", "--config", folder / "node.toml", "--wrap", hsm.uri("storage"), "--keep"))
        net.add("west", folder).command += ["--data", str(scratch() / "data")]
        net["west"].start(*READ_ONLY, str(folder))
        for name in "links", "north", "south", "east":
            net.install(name)
        net.settle()
        for change in ["enrol", "carol", "--node", "west"], ["renew"]:
            if (done := net.admin(*change)).returncode:
                yield done.stderr


@bug("W2122", "fixed", seconds=5, programs=PROGRAMS)
def before_an_upgrade_is_finalised() -> Faults:
    hsm = Hsm()
    with bundle(diamond()) as net:
        folder = net.dir / "nodes/west"
        network = json.loads((folder / "map.json").read_text())
        (folder / "map.json").write_text(json.dumps(network | {"formats": {"protocol": 5, "store": 6}}))
        if "finalise" not in keybraid("request", "--config", folder / "node.toml", "--key", hsm.uri("west")).stderr:
            yield "the key moves to where release 0.4.0 cannot use it"
