"""An old copy of the directory undoes no revocation (docs/threat-model.md).

The only operator takes a backup, revokes Carol, and loses the directory. They restore the backup and shut the lost key
out, offline so as to take nothing that its finder may have signed. In the control they pull first.
"""

import shutil
import time

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("A18", "open", "gets keys again", seconds=9)
def by_rotating_the_operator(control: bool) -> Faults:
    with deploy(sites(west=["alice", "carol"])) as net:
        restored, carol = net.second_directory(), net.caller("carol", "west")
        net.must("revoke", "carol")
        stage(carol.call("bob", "enc_keys").status == 401, "the revocation did not hold at first")
        net.dir = restored
        if control:
            net.must("pull")
        leaked = shutil.copy(restored / "operator.pem", net.root / "leaked.pem")
        net.must("--offline", "renew", "--operator")
        net.must("--offline", "revoke-cert", leaked)
        if net.admin("sync").returncode:
            net.admin("pull")
        time.sleep(2)
        if carol.call("bob", "enc_keys").keys:
            yield "carol gets keys again"
