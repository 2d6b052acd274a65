"""Key is never silently weaker (README.md#promises), also for a program behind a proxy or a tunnel."""

import re
import urllib.request

from bugs.rig import KEYBRAID, Faults, bug, diamond, stage, up, wait_for

TARGET, LISTEN, ACCEPT, MONITOR = 7432, 7500, 7433, 9200


@bug("K3040", "fixed", seconds=20)
def proxy_on_one_path(control: bool) -> Faults:
    """One of the two paths is retired. In the control both stay, so no key has a mark."""
    with up(diamond()) as net:
        host = net.new_host()
        inbound = f"listen = '{host}:{LISTEN}'\n[[inbound]]\nservice = 'db'\npeers = ['alice']\ntarget = '{host}:{TARGET}'"
        outbound = f"[[outbound]]\nservice = 'db'\naccept = '{host}:{ACCEPT}'\npeer = 'bob'\nconnect = '{host}:{LISTEN}'"
        ends = {"bob": ("east", inbound), "alice": ("west", f"monitor_listen = '{host}:{MONITOR}'\n{outbound}")}
        if not control:
            net.must("retire-link", "west", "south")
        if not net.client("alice").insist("bob", "enc_keys").marks:
            stage(control, "a key on the only path has no mark")
            return
        for app, (node, entries) in ends.items():
            head = f"url = '{net.urls(node)}'\nca = 'ca.pem'\ncert = 'apps/{app}.pem'\nkey = 'apps/{app}.key'"
            (net.dir / f"{app}-proxy.toml").write_text(f"{head}\n{entries}")
            net.spawn(app, KEYBRAID, "proxy", "--config", net.dir / f"{app}-proxy.toml")
        wait_for("a key", lambda: all("traffic passes" in net.log(app) for app in ends))
        with urllib.request.urlopen(f"http://{host}:{MONITOR}/metrics") as page:
            said = page.read().decode() + net.log("alice") + net.log("bob")
        print(said)
        if not re.search(r"single.path|one path", said):
            yield "traffic passes under single-path keys, and the proxies' logs and metrics say nothing of it"
