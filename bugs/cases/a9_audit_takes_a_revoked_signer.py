"""An export that a revoked machine signed must not pass as its node's trail, given the directory that revokes it.

West issues a key and is renewed, and its old certificate is revoked. A copy of the old bundle, with an empty disk, then
signs an export in which that key never was.
"""

import shutil
import time

from bugs.rig import Faults, bug, deploy, small, wait_for


@bug("A9", "open", "`audit query`", "`audit verify`", seconds=9)
def an_export_from_a_leaked_bundle() -> Faults:
    with deploy(small(60), hosts=2) as net:
        id, export = net.client("alice").issue("bob")[0]["key_ID"], net.root / "west.jsonl"
        before = shutil.copytree(net.dir, net.root / "before")
        net.must("renew", "--node", "west")
        net.must("revoke-cert", before / "nodes/west/node.pem")
        time.sleep(2)
        net.stop(*net.machines)
        net.add("leaked", shutil.copytree(before / "nodes/west", net.root / "leaked")).start()
        wait_for("an export", lambda: export.write_text(net.run("audit export", "--node", "west", dir=before).stdout))
        net.stop("leaked")
        if net.run("audit query", "--id", id, "--export", export).returncode == 0:
            yield "`audit query` accepts it"
        if "Unbroken" in net.run("audit verify", export).stdout:
            yield "`audit verify` calls it signed and unbroken"
