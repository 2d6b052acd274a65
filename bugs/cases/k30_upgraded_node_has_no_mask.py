"""Every key that is issued after the upgrade is hybrid, once the operator's directory and the nodes are in line.

In a network of three, one machine has no `mask.key`, like each that was installed from release 0.2.0. In the control it has one.
"""

from bugs.rig import Faults, bug, deploy, ring, wait_for


@bug("K30", "fixed", seconds=15)
def in_a_network_of_three(control: bool) -> Faults:
    with deploy(ring(a=["alice", "anna"], b=[], c=[])) as net:
        net.stop("a")
        if not control:
            (net["a"].folder / "mask.key").unlink()
        net.start("a")
        net.settle()
        net.must("sync")
        (key,) = net.caller("alice").issue("anna")
        wait_for("the key's entry", lambda: net.trail("--id", key["key_ID"]))
        if not net.trail("--id", key["key_ID"])[0]["hybrid"]:
            yield "the key is not hybrid"
