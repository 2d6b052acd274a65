"""The Rust client retries until its deadline, and then reports a refusal as one (docs/applications.md)."""

import time
from concurrent.futures import ThreadPoolExecutor

from bugs.rig import Faults, bug, deploy, must, now, small, stage


@bug("W24", "by-timing", "gave up", seconds=16, cores=2)
def gives_up_early(control: bool) -> Faults:
    """Bob's node is killed, and serves again well before his time is up. In the control it is down for 0.5 s."""
    with deploy(small(400), hosts=2) as net:
        for timeout, down_s in (5, 3.6), (3, 1.6):
            made = must(net.key("alice", net.urls("west"), "new", "bob")).stdout
            net.kill("east")
            began, words = now(), ["--timeout", timeout, "collect", "alice", made.split()[0]]
            with ThreadPoolExecutor() as pool:
                call = pool.submit(net.key, "bob", net.urls("east"), *words)
                time.sleep(0.5 if control else down_s)
                net.start("east")
                net.settle("east")
                back = now() - began
            stage(back < timeout - 0.5, "the node was too slow to start")
            if call.result().stdout != made:
                yield f"with {timeout} s, the call gave up on a node that was ready after {back:.1f} s"
            time.sleep(2)


@bug("W24", "by-timing", "exits with 2", seconds=15)
def reports_a_refusal_as_a_timeout(control: bool) -> Faults:
    """Alice's node is down, and Bob's has an empty disk, so it refuses each call. The control has the default timeout."""
    with deploy(small(400), hosts=2) as net:
        keys = net.client("alice").issue("bob")
        net.kill("west", "east")
        net["east"].wipe()
        net.start("east")
        net.settle("east")
        stage(net.client("bob").collect("alice", keys, seconds=0) == "catching_up", "east is not catching up")
        for timeout in (5, 5) if control else (0.5, 0.7, 1, 1.3, 1.5, 1.8, 2):
            done = net.key("bob", net.urls("east"), "--timeout", timeout, "collect", "alice", keys[0]["key_ID"])
            if done.returncode != 1:
                yield f"with {timeout} s, `key collect` exits with {done.returncode}: {done.stderr.strip()}"
