"""A machine that was replaced as the manual says is not taken for one whose disk was rolled back."""

import time

from bugs.rig import Faults, bug, deploy, keybraid, rekey, small, wait_for


@bug("W2457", "by-timing", "verify exits with 1: .*(old|roll)", seconds=25)
def with_no_standby(control: bool) -> Faults:
    """In the control it only restarts. Its witnesses must have heard of its trail, which takes a few seconds."""
    with deploy(small()) as net:
        wait_for("a key", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        time.sleep(5)
        net.kill("west")
        if control:
            net.start("west")
        else:
            net.admin("replace", "west")
            net.install("west")
        net.settle()
        wait_for("a key", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        time.sleep(5)
        done = keybraid("audit", "verify", "--dir", net.dir)
        if done.returncode:
            yield f"verify exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"
