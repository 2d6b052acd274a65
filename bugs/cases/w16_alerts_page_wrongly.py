"""One cause gives one page, and `KeybraidNoSupply` means that none of a site's links yields key (docs/monitoring.md)."""

import json
import time
import urllib.request
from urllib.parse import quote

from bugs.rig import (
    ROOT,
    Devices,
    Faults,
    Net,
    Shape,
    bug,
    deploy,
    links,
    must,
    pair,
    stage,
)
from bugs.rig.net import BASE_PORT

SPUR = Shape(
    {"west": ["alice"], "south": None, "hub": None, "east": ["bob"]},
    links("west-hub west-south south-hub hub-east", 40),
)


class Prometheus:
    """Scrapes the network each second, with the example rules."""

    def __init__(self, net: Net) -> None:
        self.address, config = f"{net.new_host()}:{BASE_PORT}", net.root / "prometheus.yml"
        targets = [net[name].settings()["monitor_listen"] for name in net.nodes]
        settings = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(ROOT / "examples/prometheus/alerts.yml")],
            "scrape_configs": [{"job_name": "keybraid", "static_configs": [{"targets": targets}]}],
        }
        config.write_text(json.dumps(settings))
        options = (
            f"--config.file={config}",
            f"--storage.tsdb.path={net.root}/tsdb",
            f"--web.listen-address={self.address}",
        )
        net.spawn("prometheus", "prometheus", *options)
        net.client("alice").issue("bob")
        stage(not self.pages_after(12), "a sound network paged")

    def pages_after(self, seconds: int) -> list[str]:
        """Every page so far."""
        time.sleep(seconds)
        query = quote('max_over_time(ALERTS{severity="page", alertstate="firing"}[1h])')
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{self.address}/api/v1/query?query={query}", timeout=5) as reply:
            return sorted(each["metric"]["alertname"] for each in json.load(reply)["data"]["result"])


@bug("W16", "open", "key still flows", seconds=100, programs=["prometheus"])
def one_of_two_device_pairs_fails(control: bool) -> Faults:
    spare = Devices(20)
    with deploy(pair(Devices(20), spare), hosts=2) as net:
        prometheus = Prometheus(net)
        if not control:
            spare.kbps = 0
        if pages := prometheus.pages_after(85):
            yield f"key still flows, but the pages are {pages}"


@bug("W16", "open", "no link of east yields key", seconds=102, programs=["prometheus"])
def the_only_neighbour_dies(control: bool) -> Faults:
    """The control cuts the link instead."""
    with deploy(SPUR, hosts=2) as net:
        prometheus = Prometheus(net)
        if control:
            must(net.run("fault", "link-cut", "hub", "east"))
        else:
            net.kill("hub")
        if "KeybraidNoSupply" not in (pages := prometheus.pages_after(85)):
            yield f"no link of east yields key, but the pages are {pages}"


@bug("W16", "open", "gives [2-9] pages", seconds=102, programs=["prometheus"])
def the_only_link_is_tapped(control: bool) -> Faults:
    """The control cuts the link instead."""
    with deploy(SPUR, hosts=2) as net:
        prometheus = Prometheus(net)
        must(net.run("fault", "link-cut" if control else "link-eavesdrop", "hub", "east"))
        if len(pages := prometheus.pages_after(85)) != 1:
            yield f"one cause gives {len(pages)} pages: {pages}"


@bug("W16", "open", "a plain restart", seconds=36, programs=["prometheus"])
def a_replaced_relay_is_restarted(control: bool) -> Faults:
    with deploy(SPUR, hosts=2) as net:
        prometheus = Prometheus(net)
        net.kill("south")
        net["south"].wipe()
        net.start("south")
        net.settle("south")
        stage(not prometheus.pages_after(8), "the empty disk paged")
        if not control:
            net.stop("south")
            net.start("south")
        if pages := prometheus.pages_after(10):
            yield f"a plain restart pages {pages}"
