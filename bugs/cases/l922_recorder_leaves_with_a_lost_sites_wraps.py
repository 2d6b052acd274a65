"""No running machine is taken out with the only copy of an unfinished key (docs/operations.md).

West is lost while its recovery node, `far`, is stopped. West's recorder, which is running, is then replaced with no `--force`.
In the control `far` is back first.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from bugs.case import Unstaged
from bugs.rig import Client, Faults, Key, Net, bug, deploy, ring, wait_for


def status(net: Net, node: str) -> Any:
    reply = Client("operator", net[node].address(), net.identity("operator")).ask("GET", "/admin/v1/status")
    return reply.body["status"] if reply.status == 200 else {}


@contextmanager
def with_west_lost() -> Iterator[tuple[Net, list[Key], str]]:
    """Also gives its keys and its only recorder. On busy cores it may be changing recorders, and so have two."""
    apps = [{"name": name, "recovery": "far"} for name in ("alice", "anna")]
    shape = ring(west=apps, north=[], east=["bob"], far=[], south=[])
    for _ in range(5):
        with deploy(shape) as net:
            keys = net.caller("alice").issue("anna", number=4)
            time.sleep(2)
            net.kill("far", "west")
            wait_for("the recovery", lambda: status(net, "east").get("recoveries"))
            recorders = [list(shape.apps)[it["node"]] for it in status(net, "east")["recoveries"][0]["recorders"]]
            if len(recorders) == 1 and recorders != ["far"]:
                yield net, keys, recorders[0]
                return
    raise Unstaged("west has one recorder")


@bug("L922", "fixed", seconds=25)
def while_the_recovery_node_is_down(control: bool) -> Faults:
    with with_west_lost() as (net, keys, recorder):

        def start_far() -> None:
            net.start("far")
            wait_for("the alarm", lambda: "recovered" in net["far"].alarms() and net["far"].is_ready())
            time.sleep(3)

        if control:
            start_far()
        if (replaced := net.admin("replace", recorder).returncode) != 2:
            net.install(recorder)
        if not control:
            start_far()
        net.admin("sync")
        net.must("evacuate", "west", "--to", "far", "--stopped")
        retired = net.admin("retire-node", "west").returncode
        if (outcome := net.caller("anna").collect("alice", keys)) != "ok":
            yield f"replace exited with {replaced} and retire-node with {retired}, and the acknowledged keys then got {outcome}"
