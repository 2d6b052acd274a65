"""A removal that cannot go ahead yet must not hold up a revocation."""

from bugs.rig import Faults, bug, deploy, sites, within


@bug("A33", "open", "still gets keys", seconds=20)
def after_an_offline_replace(control: bool) -> Faults:
    """One key between two of west's applications is uncollected. The control has none."""
    with deploy(sites(west=["alice", "carol"], east=["bob", "dave"])) as net:
        if not control:
            net.caller("alice").issue("carol")
        net.must("--offline", "replace", "west")
        done = net.admin("revoke", "bob")
        if not within(3, lambda: net.caller("bob").call("dave", "enc_keys").status != 200):
            yield f"bob still gets keys: revoke exited with {done.returncode}: {done.stderr}"
