"""W2762: every node loses power, and comes back with links that fill far faster than they are spent."""

import http.client
import json
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from bugs.rig import (
    ROOT,
    Faults,
    Net,
    bug,
    deploy,
    now,
    scratch,
    small,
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


@bug("W2762", "open", "will be dry", seconds=130, programs=["prometheus"])
def filling_links_are_called_dry(control: bool) -> Faults:
    """Nobody asks for a key. The control has no blackout."""
    net = deploy(small(kbps=20))
    with net:
        # A head start at a high rate stands in for reserves that have filled for half an hour.
        ends = [(site, relay) for site in ("west", "east") for relay in ("north", "south")]
        for link in ends:
            stage(net.run("fault", "link-slow", *link, "--factor", 100).returncode == 0, "no faster link")
        wait_for("a reserve", lambda: net["west"].total("link_reserve_bytes") > 3_000_000, 90)
        for link in ends:
            net.run("fault", "link-heal", *link)
        firing = prometheus(net)
        time.sleep(30)
        if not control:
            net.kill(*net.nodes)
            net.start(*net.nodes)
            net.settle()
        back = now()
        while now() < back + 90:
            before = net["west"].total("link_reserve_bytes")
            time.sleep(3)
            if (tickets := firing("KeybraidLinkRunsDry")) and (gain := net["west"].total("link_reserve_bytes") - before) > 0:
                yield f"west's reserves gain {gain / 3000:.1f} kB/s, and {len(tickets)} tickets say: {tickets[0]}"
                return
