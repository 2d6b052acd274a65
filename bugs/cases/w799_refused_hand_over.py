"""A command that has changed nothing exits with 2, and does not say that it was begun (docs/operations.md)."""

from bugs.rig import Faults, bug, deploy, sites, stage


@bug("W799", "fixed", seconds=45)
def without_witnesses() -> Faults:
    with deploy(sites(standbys=["west"])) as net:
        active = "west" if net["west"].is_active() else "west.standby"
        net.kill(*(name for name in net.nodes if not name.startswith("west")))

        def roles() -> int:
            return len(net.trail("--node", "west", "--events", "role"))

        before, done = roles(), net.admin("hand-over", "west")
        stage(done.returncode != 0, "the hand-over fails")
        # A stall of the host can part the two machines, and the command cannot tell that from giving way.
        if roles() == before and (done.returncode != 2 or "begun" in done.stderr):
            yield f"{active} served throughout, and the command exits with {done.returncode}: {done.stderr}"
