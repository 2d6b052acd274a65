"""Commands that give a wrong answer or exit code, hang or panic."""

import os
import shutil
import subprocess
import time
from datetime import datetime, timedelta, timezone

from bugs.rig import Faults, Net, bug, deploy, keybraid, must, sites


def network() -> Net:
    return deploy(sites(standbys=["west"]))


@bug("W9", "open", "offset", "unknown kind", "machine left out", seconds=8)
def audit() -> Faults:
    with network() as net:
        net.caller("alice").issue("bob")
        net.must("enrol", "zoe", "--node", "east")
        net.must("revoke", "zoe")
        time.sleep(1)
        since = datetime.now(timezone(timedelta(hours=1))) - timedelta(minutes=10)
        done = net.run("audit query", "--since", since.isoformat(timespec="milliseconds"))
        if done.returncode != 2 and "issued" not in done.stdout:
            yield "`audit query --since` neither obeys nor refuses an offset"
        if net.run("audit query", "--events", "revoke").returncode != 2:
            yield "`audit query --events` takes an unknown kind"
        export = net.root / "north.jsonl"
        export.write_text(must(net.run("audit export", "--node", "north")).stdout)
        if keybraid("audit", "verify", "--ca", net.dir / "ca.pem", export).returncode != 1:
            yield "`audit verify` of one relay's export does not exit with 1 for a machine left out"


@bug("W9", "open", "full disk", "hangs", seconds=15)
def unusual_input_and_output() -> Faults:
    with network() as net:
        with open("/dev/full", "w") as full:
            code = net.admin("enrol", "yan", "--node", "east", stdout=full).returncode
        if code not in ((0, 1) if "yan" in net.apps() else (2,)):
            yield f"`admin enrol` exits with {code} when its output is on a full disk"
        net.admin("sync")
        net.admin("apply", "/dev/stdin", input=net.must("export").stdout)
        try:
            if net.status(stdin=os.pipe()[0], timeout=8).returncode:
                yield "`status` is not clean after `apply /dev/stdin`"
        except subprocess.TimeoutExpired:
            yield "`status` hangs on its own standard input after `apply /dev/stdin`"


@bug("W9", "open", "No alarms", "auditor", "retired node", "take-over", seconds=20)
def reports_of_a_changing_network() -> Faults:
    with network() as net:
        net.must("add-auditor", "eve")
        auditor = shutil.copytree(net.dir / "auditors/eve", net.root / "eve")
        net.kill("west.standby")
        said = net.status().stdout
        if "No alarms." in said and "no-cover" in said:
            yield "`status` says 'No alarms.' above advice for no-cover"
        net.start("west.standby")

        net.admin("add-node", "centre", "--host", net.new_host(), "--link", "west=20", "--link", "east=20")
        net.install("centre")
        net.wait_for_clean_status()
        done = net.status(dir=auditor)
        if done.returncode == 0 and "5 of 5" not in done.stdout:
            yield "`status` in an auditor's old folder is clean, and leaves a node out"

        net.admin("retire-node", "centre")
        net.kill("centre")
        if "5 nodes" in net.run("plan", "--seconds", 1).stdout:
            yield "`plan --dir` counts a retired node"

        net.kill(*net.machines)
        if net.admin("take-over", "--all").returncode == 0:
            yield "`take-over --all` exits with 0 when no machine answers"
