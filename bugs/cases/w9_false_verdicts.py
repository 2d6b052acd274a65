"""Commands that give a wrong answer or exit code, hang or panic."""

import shutil

from bugs.rig import Faults, Net, bug, deploy, sites


def network() -> Net:
    return deploy(sites(standbys=["west"]))


@bug("W9", "open", "No alarms", "auditor", "retired node", seconds=20)
def reports_of_a_changing_network() -> Faults:
    with network() as net:
        net.must("add-auditor", "eve")
        auditor = shutil.copytree(net.dir / "auditors/eve", net.root / "eve")
        net.kill("west.standby")
        said = net.status().stdout
        if "No alarms." in said and "no-cover" in said:
            yield "`status` says 'No alarms.' above advice for no-cover"
        net.start("west.standby")
        net.wait_for_clean_status()

        net.admin(
            "add-node",
            "centre",
            "--host",
            net.new_host(),
            "--link",
            "west=20",
            "--link",
            "east=20",
        )
        net.install("centre")
        net.wait_for_clean_status()
        done = net.status(dir=auditor)
        if done.returncode == 0 and "5 of 5" not in done.stdout:
            yield "`status` in an auditor's old folder is clean, and leaves a node out"

        net.admin("retire-node", "centre")
        net.kill("centre")
        if "5 nodes" in net.run("plan", "--seconds", 1).stdout:
            yield "`plan --dir` counts a retired node"
