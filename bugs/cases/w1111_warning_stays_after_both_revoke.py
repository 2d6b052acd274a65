"""`status` warns of voids only while keys can be collected abroad (docs/gateways.md#after-a-revocation)."""

from bugs.rig import Faults, bug, stage, within
from bugs.rig.gateways import joined


@bug("W1111", "fixed", seconds=25)
def after_a_refused_call(control: bool) -> Faults:
    """The peer revokes Zoe, and then we do. In the control, Alice asks for no key in between."""
    with joined() as (ours, theirs):
        theirs.must("revoke", "zoe")
        theirs.wait_for_clean_status()
        if not control:
            stage(
                ours.client("alice").insist("zoe", "enc_keys", seconds=3).outcome
                != "ok",
                "the peer refuses",
            )
        ours.must("revoke", "zoe")
        within(15, lambda: "void" in ours.status().stdout)
        if not within(40, lambda: "void" not in ours.status().stdout):
            yield "`status` still warns, although both sides have revoked zoe"
