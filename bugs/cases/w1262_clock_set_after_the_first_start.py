"""A site is down only while none of its machines answers calls (docs/history.md).

Every clock is put forward, the operator's too. The controls leave them.
"""

import json
import time

from bugs.rig import KEYBRAID, Faults, Net, bug, must, run, sites, up, wait_for

BEHIND_S = 7200


def down_s(net: Net, ahead_s: int) -> list[float | None]:
    env = [f"{name}={value}" for name, value in (net.env | {"AHEAD_S": str(ahead_s)}).items()]
    done = run("env", *env, KEYBRAID, "report", "--dir", net.dir, "--json")
    return [site["down_s"] for site in json.loads(done.stdout)["sites"]]


def judge(net: Net, ahead_s: int) -> Faults:
    time.sleep(3)
    if (longest := max(each or 0 for each in down_s(net, ahead_s))) > BEHIND_S / 2:
        yield f"a site that was up all but seconds was down for {longest:.0f} s"


@bug("W1262", "fixed", seconds=20, programs=["cc"])
def while_it_runs(control: bool) -> Faults:
    with up(sites(), shim=True) as net:
        ahead_s = 0 if control else BEHIND_S
        wait_for("each site's record", lambda: None not in down_s(net, 0))
        for name in net.nodes:
            net[name].set_clock(ahead_s)
        yield from judge(net, ahead_s)


def between_runs(ahead_s: int, boots: bool) -> Faults:
    with up(sites(), shim=True) as net:
        wait_for("each site's record", lambda: None not in down_s(net, 0))
        net.stop(*net.nodes)
        if boots:
            (net.dir / "boot_id").write_text("another")
            must(run("mount", "--bind", net.dir / "boot_id", "/proc/sys/kernel/random/boot_id"))
        for name in net.nodes:
            net[name].start("env", f"AHEAD_S={ahead_s}")
        wait_for("each site's answer", lambda: None not in down_s(net, ahead_s))
        yield from judge(net, ahead_s)


@bug("W1262", "fixed", seconds=20, programs=["cc"])
def while_it_is_stopped(control: bool) -> Faults:
    yield from between_runs(0 if control else BEHIND_S, boots=False)


@bug("W1262", "open", "was down for", seconds=20, programs=["cc"], root=True)
def as_it_boots(control: bool) -> Faults:
    yield from between_runs(0 if control else BEHIND_S, boots=True)
