"""A gateway that `status` calls covered goes on when either machine fails (docs/standbys.md)."""

from bugs.rig import Faults, bug, keybraid, within
from bugs.rig.gateways import joined


@bug("W3044", "fixed", seconds=30)
def standby_lacks_gateway_toml(control: bool) -> Faults:
    """The standby has no gateway.toml, as in a bundle from `add-standby`. In the control it has."""
    with joined(["east"]) as (ours, _):
        standby = ours["east.standby"]
        ours.must("hand-over", "east", "--to", "east")
        ours.stop("east.standby")
        if not control:
            (standby.folder / "gateway.toml").unlink()
        check = keybraid("node", "--check", "--config", standby.config)
        ours.start("east.standby")
        ours.settle()
        is_clean = within(15, lambda: not ours.status().returncode)
        ours.kill("east")
        reply = ours.caller("alice").insist("zoe", "enc_keys", seconds=10)
        if reply.status != 200 and is_clean and not check.returncode:
            yield f"`node --check` and `status` found nothing wrong, and after one kill Alice gets {reply.outcome}"
