"""In a large directory a revocation holds within a second, from a batch file too."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, bundle, ring, scratch, wait_for


@bug("A2408", "by-timing", "waits for a whole edition", seconds=20)
def behind_a_whole_edition(control: bool) -> Faults:
    """In the control the revocation is a command of its own."""
    return revoke("revoke alice\nenrol carol --node a\n", control)


@bug("A3685", "fixed", seconds=20)
def of_only_revocations() -> Faults:
    return revoke("revoke app7\nrevoke alice\n")


@bug("A3864", "fixed", seconds=20)
def though_one_is_revoked_already() -> Faults:
    return revoke("revoke alice\nrevoke app9\n")


@bug("A4142", "fixed", seconds=20)
def though_that_one_is_in_another_unicode_form() -> Faults:
    return revoke("revoke alice\nrevoke zoe\u0308\n")


@bug("A3685", "fixed", seconds=20)
def but_not_with_a_mistake() -> Faults:
    if not list(revoke("revoke alice\nrevoke nobody\n")):
        yield "a file with a mistake has revoked Alice"


def revoke(lines: str, control: bool = False) -> Faults:
    changes = scratch() / "changes.txt"
    changes.write_text(lines)
    with bundle(ring(a=["alice"], b=["bob", "zo\u00eb"], c=[])) as net, ThreadPoolExecutor() as commands:
        with (net.dir / "applications.jsonl").open("a") as file:
            file.writelines(json.dumps({"name": f"app{number}", "node": "a"}) + "\n" for number in range(10_000))
        net.must("--offline", "sync")
        net.install_all()
        alice = net.caller("alice", "a")
        wait_for("service", lambda: alice.call("bob", "status").status == 200)
        net.must("revoke", "app9")
        net.must("revoke", "zo\u00eb")
        # A machine that hangs makes the edition as slow as a million applications do.
        net.signal(signal.SIGSTOP, "c")
        commands.submit(net.admin, "drain", "b")
        time.sleep(1)
        commands.submit(net.admin, *(["revoke", "alice"] if control else ["batch", changes]))
        time.sleep(4)
        if alice.call("bob", "status").status == 200:
            yield "the revocation waits for a whole edition"
        net.signal(signal.SIGCONT, "c")
