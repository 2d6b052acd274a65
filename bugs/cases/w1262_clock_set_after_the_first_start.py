"""A site is down only while none of its machines answers calls (docs/history.md)."""

import json
import time

from bugs.rig import KEYBRAID, Faults, bug, run, sites, up, wait_for

BEHIND_S = 7200


@bug("W1262", "fixed", seconds=20, programs=["cc"])
def while_it_runs(control: bool) -> Faults:
    """Every clock is put forward, the operator's too. The control leaves them."""
    with up(sites(), shim=True) as net:
        ahead_s = 0 if control else BEHIND_S

        def down_s(ahead_s: int) -> list[float | None]:
            set_clock = f'ln -s {ahead_s} "$FAULTS/$$.AHEAD_S" && exec "$@"'
            env = [f"{name}={value}" for name, value in net.env.items()]
            done = run("env", *env, "sh", "-c", set_clock, "-", KEYBRAID, "report", "--dir", net.dir, "--json")
            return [site["down_s"] for site in json.loads(done.stdout)["sites"]]

        wait_for("each site's record", lambda: None not in down_s(0))
        for name in net.nodes:
            net[name].set_clock(ahead_s)
        time.sleep(3)
        if (longest := max(each or 0 for each in down_s(ahead_s))) > BEHIND_S / 2:
            yield f"a site that never stopped was down for {longest:.0f} s"
