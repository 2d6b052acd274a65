"""While a pair is refused for want of link key, its sites' forecasts say that key has run out."""

import json

from bugs.rig import Background, Faults, bug, must, rekey, small, stage, up, wait_for


@bug("W2891", "by-timing", "say that key holds", seconds=30)
def behind_slow_links() -> Faults:
    with up(small(20)) as net:
        for relay in "north", "south":
            must(net.run("fault", "link-slow", "west", relay, "--factor", "0.2"))
        alice, bob = net.caller("alice"), net.caller("bob")
        with Background(10, lambda: rekey(alice, bob, size=2048)) as load:
            wait_for("a shortage", lambda: sum("shortage" in call.outcome for call in load.calls) > 20)
            readings = [json.loads(net.status("--json").stdout) for _ in range(4)]
        short = [it["forecasts"] for it in readings if it["going_without"]["wants"]]
        print(short)
        stage(short, "`status` names the pair")
        if wrong := sum(all(site["lasts_s"] is None for site in forecasts) for forecasts in short):
            yield f"{wrong} of {len(short)} readings say that key holds, although they name a pair that is short of it"
