"""W2761: an application moves, and is pointed at its new node ten seconds later."""

import http.client
import json
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from bugs.rig import (
    ROOT,
    Background,
    Faults,
    Net,
    bug,
    deploy,
    now,
    rekey,
    scratch,
    sites,
    stage,
    wait_for,
)


def prometheus(net: Net) -> Callable[[str], list[str]]:
    """Starts Prometheus with the shipped rules. Returns a function that gives the summaries of a firing alert."""
    folder, address = scratch(), f"{net.new_host()}:9090"
    targets = ["{}:{}".format(*net[name].address("monitor")) for name in net.nodes]
    settings = {
        "global": {"scrape_interval": "3s", "evaluation_interval": "3s"},
        "rule_files": [str(ROOT / "examples/prometheus/alerts.yml")],
        "scrape_configs": [{"job_name": "keybraid", "static_configs": [{"targets": targets}]}],
    }
    (folder / "settings.yml").write_text(json.dumps(settings))
    words = "--config.file", folder / "settings.yml", "--storage.tsdb.path", folder, "--web.listen-address", address
    net.spawn("prometheus", "prometheus", *words)

    def ask(path: str) -> Any:
        with closing(http.client.HTTPConnection(address, timeout=10)) as link:
            link.request("GET", f"/api/v1/{path}")
            return json.load(link.getresponse())["data"]

    def scrapes_all() -> bool:
        with suppress(OSError, ValueError):
            return len(ask("query?query=keybraid_info")["result"]) == len(targets)
        return False

    def firing(name: str) -> list[str]:
        alerts = [it for it in ask("alerts")["alerts"] if it["labels"]["alertname"] == name]
        return [it["annotations"]["summary"] for it in alerts if it["state"] == "firing"]

    wait_for("Prometheus to scrape every machine", scrapes_all, 60)
    return firing


@bug("W2761", "open", "pages", seconds=110, programs=["prometheus"])
def page_after_the_cause_has_ended(control: bool) -> Faults:
    """In the control she is pointed at the new node before her next call."""
    with deploy(sites()) as net:
        firing = prometheus(net)
        old, bob = net.caller("alice", at="west"), net.caller("bob")
        net.must("move", "alice", "--node", "north")
        if not control:
            with Background(2, lambda: old.call("bob", "enc_keys").outcome) as stale:
                time.sleep(10)
            stage(all(call.outcome != "ok" for call in stale.calls), "her old node served her")
        mended, alice = now(), net.caller("alice", at="north")
        with Background(2, lambda: rekey(alice, bob)) as load:
            while now() < mended + 75:
                time.sleep(1)
                for summary in firing("KeybraidShutOut"):
                    served = sum(call.outcome == "ok" for call in load.calls)
                    yield f"{now() - mended:.0f} s after her last 401, and {served} rekeys later, it pages: {summary}"
                    return
