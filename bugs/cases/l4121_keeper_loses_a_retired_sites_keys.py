"""Keys within a site that was recovered and retired outlive one keeper's disk.

In the control a relay that is no keeper loses its disk.
"""

from bugs.rig import Faults, Shape, bug, deploy, links, stage, wait_for, within

MESH = "a-x a-y b-x b-y c-x c-y x-z y-z"


@bug("L4121", "open", "the key is lost", "a retry gets other keys", seconds=30)
def after_a_keepers_disk(control: bool) -> Faults:
    here = [{"name": name, "recovery": "c"} for name in ("alice", "bob")]
    with deploy(
        Shape(
            {"a": here, "b": (), "c": (), "x": None, "y": None, "z": None},
            links(MESH, 300),
        )
    ) as net:
        net.wait_for_clean_status()

        def ask(token: str, at: str) -> list[dict[str, str]]:
            alice = net.client("alice", at)
            alice.token = token
            return alice.issue("bob")

        waiting, collected = ask("waiting", "a"), ask("collected", "a")
        net.kill("a")
        stage(
            within(20, lambda: "recovered" in str(net["c"].alarms())),
            "the site was not recovered",
        )
        stage(ask("waiting", "c") == waiting, "the recovery node lacks the first key")
        wait_for(
            "the evacuation",
            lambda: (
                net.admin("evacuate", "a", "--to", "b", "--stopped").returncode != 2
            ),
        )
        wait_for(
            "the retirement", lambda: net.admin("retire-node", "a").returncode != 2
        )
        bob = net.client("bob", "c")
        bob.token = "bob's"
        stage(
            bob.collect("alice", collected) == "ok",
            "the second key did not outlive the retirement",
        )

        loser = "z" if control else "x"
        net.kill(loser)
        net[loser].wipe()
        net.start(loser)
        net.settle(loser)
        if ask("collected", "c") != collected:
            yield "a retry gets other keys, although its slave has just collected the first"
        if (outcome := net.client("bob", "c").collect("alice", waiting)) != "ok":
            yield f"the key is lost: {outcome}"
