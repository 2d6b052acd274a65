"""The HAProxy recipe of docs/standbys.md."""

from bugs.case import ROOT
from bugs.rig.client import Address
from bugs.rig.net import BASE_PORT, Net


def start_haproxy(net: Net, node: str, number: int = 0, *options: object) -> Address:
    """On the host of the node's first machine. Its output is `net.log(f"haproxy{number}")`."""
    host, port = net[node].address()[0], BASE_PORT + 100 + number
    env = {"LISTEN": f"{host}:{port}"}
    for which, name in zip(["FIRST", "SECOND"], net.machines_of(node), strict=True):
        env |= {which: net[name].settings()["api_listen"], f"{which}_MONITOR": str(net[name].address("monitor")[1])}
    net.spawn(f"haproxy{number}", "haproxy", *options, "-f", ROOT / "examples/haproxy.cfg", **env)
    return host, port
