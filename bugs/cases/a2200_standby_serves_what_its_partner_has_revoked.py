"""Once a cut has healed, a machine gives no key until it has the other side's revocations (docs/operations.md).

While `c`'s standby is cut off, even from its partner, the operator revokes the certificate of `carol`. The lines come
back, and the edition is slow to cross them. The control has a small edition and fast lines.
"""

import json
import socket
from dataclasses import replace

from bugs.rig import (
    Background,
    Faults,
    bug,
    bundle,
    now,
    rekey,
    ring,
    stage,
    tally,
    wait_for,
)
from bugs.rig.certificates import large_crl
from bugs.rig.lines import HALF_A_MEGABIT, Lines


@bug("A2200", "fixed", seconds=30)
def within_its_node(control: bool) -> Faults:
    with bundle(replace(ring(a=[], b=[], c=["carol", "chris", "cleo"]), standbys=["c"])) as net, socket.socket() as closed:
        # The operator cannot reach that machine either.
        closed.bind(("127.0.0.1", 0))
        network = json.loads((net.dir / "map.json").read_text())
        network["nodes"][2]["standby"]["url"] = f"https://127.0.0.1:{closed.getsockname()[1]}"
        (net.dir / "map.json").write_text(json.dumps(network))
        lines = Lines(net)
        net.must("--offline", "sync")
        net.install_all()
        carol, chris, cleo = (net.client(app, "c.standby") for app in ("carol", "chris", "cleo"))
        wait_for("key", lambda: rekey(carol, chris) == "ok")
        lines.set("c.standby", is_cut=True)
        wait_for("the cut to be felt", lambda: net["c"].is_active() and carol.call("chris", "enc_keys").status == 503)
        if not control:
            stage(net.admin("trust-ca", large_crl()).returncode == 1, "one machine lacks a large edition")
        stage(net.admin("revoke-cert", net.dir / "apps/carol.pem").returncode == 1, "one machine lacks the change")
        with Background(50, lambda: carol.call("chris", "enc_keys").outcome) as revoked:
            lines.set("c.standby", bytes_per_s=1e9 if control else 8 * HALF_A_MEGABIT)
            healed = now()
            wait_for("the revocation", lambda: revoked.calls and revoked.calls[-1].outcome == "401")
        print(f"it holds after {now() - healed:.1f} s:", tally(revoked.calls))
        lines.set("c.standby")
        wait_for("the other pair", lambda: rekey(cleo, chris) == "ok")
        if served := [call.began - healed for call in revoked.calls if call.outcome == "ok"]:
            yield f"the revoked carol got {len(served)} keys, until {served[-1]:.1f} s after the cut had healed"
