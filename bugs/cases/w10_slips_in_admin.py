"""Slips that the manual says are safe, or that should be refused."""

import pty
import subprocess
import time

from bugs.rig import KEYBRAID, Faults, bug, deploy, sites

COMPOSED, DECOMPOSED = "zo\u00eb", "zoe\u0308"


@bug("W10", "open", "`apply` revokes", "`cap` does not find", seconds=6)
def a_names_other_spelling() -> Faults:
    """Two Unicode spellings are one name (docs/files.md)."""
    with deploy(sites(west=["alice", COMPOSED])) as net:
        net.file.write_text(net.must("export").stdout.replace(COMPOSED, DECOMPOSED))
        if "revoke" in net.admin("apply", net.file, "--dry-run").stdout:
            yield "`apply` revokes an application for its other spelling"
        if net.admin("cap", DECOMPOSED, 99999).returncode:
            yield "`cap` does not find an application by its other spelling"


@bug("W10", "open", "`revoke` waits", seconds=16)
def a_question_holds_up_a_revocation() -> Faults:
    with deploy(sites()) as net:
        net.file.write_text(net.must("export").stdout.replace('["bob"]', "[]"))
        _, terminal = pty.openpty()
        net.others["apply"] = subprocess.Popen([KEYBRAID, "admin", "--dir", net.dir, "apply", net.file], stdin=terminal)
        time.sleep(1)
        try:
            net.admin("revoke", "alice", timeout=10)
        except subprocess.TimeoutExpired:
            yield "`revoke` waits while someone's `apply` asks whether to go ahead"


@bug("W10", "open", "`replace-witnesses`", seconds=8)
def replacing_the_witnesses_of_a_running_node() -> Faults:
    with deploy(sites()) as net:
        if net.admin("replace-witnesses", "south").returncode != 2:
            yield "`replace-witnesses` takes a node that answers to have stopped"
