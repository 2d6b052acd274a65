"""W2622: an application's certificate expires while it rekeys."""

import shutil
import time

from bugs.rig import (
    Background,
    Faults,
    bug,
    deploy,
    rekey,
    scratch,
    small,
    stage,
    wait_for,
)
from bugs.rig.operators import lasting


@bug("W2622", "open", "status exits with 0", seconds=45)
def certificate_runs_out(control: bool) -> Faults:
    """The control shuts Alice out by `revoke-cert` instead, which all three commands show."""
    with deploy(small()) as net:
        key = scratch() / "alice.key"
        shutil.copy(net.dir / "apps/alice.key", key)
        cert = lasting(86400 * 90 if control else 6, net.dir / "apps/alice.pem", net.dir / "authority.key")
        alice, bob = net.caller("alice", tls=net.tls(cert, key)), net.caller("bob")
        with Background(4, lambda: rekey(alice, bob)) as load:
            wait_for("a rekey", lambda: any(call.outcome == "ok" for call in load.calls))
            if control:
                net.must("renew", "--app", "alice")
                net.must("revoke-cert", cert)
            wait_for("her to be shut out", lambda: load.calls[-1].outcome != "ok", 15)
            first = len(load.calls)
            time.sleep(14)
            for words in ("explain", "alice", "bob", "--since", "10s"), ("doctor",):
                if (done := net.run(*words)).returncode == 0:
                    line = next(it for it in done.stdout.splitlines() if it.startswith(("Nothing", "Fit")))
                    yield f"each of her calls fails, and {words[0]} exits with 0: {line}"

            # Until now, `certificate-expiring` has made it exit with 1.
            net.stop("west")
            net.start("west")
            net.settle()
            time.sleep(14)
            if net.status().returncode == 0:
                yield f"her last {len(load.calls) - first} calls have failed, and after a restart status exits with 0"
            stage(all(call.outcome != "ok" for call in load.calls[first:]), "she was served")
