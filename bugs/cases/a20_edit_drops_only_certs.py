"""The next command signs a hand edit, unless that drops an application or a revocation (docs/operations.md)."""

import json

from bugs.rig import Faults, bug, deploy, sites


@bug("A20", "open", "certificate gets ok", seconds=6)
def a_revoked_certificate_returns(control: bool) -> Faults:
    with deploy(sites(standbys=["west"])) as net:
        thief = net.caller("bob")
        net.must("revoke", "bob")
        net.must("enrol", "bob", "--node", "east")
        if not control:
            apps = [{key: value for key, value in app.items() if key != "only_certs"} for app in net.apps().values()]
            (net.dir / "applications.jsonl").write_text("".join(json.dumps(app) + "\n" for app in apps))
            net.admin("sync")
        if (reply := thief.insist("alice", "enc_keys")).status != 401:
            yield f"the revoked certificate gets {reply.outcome}"
