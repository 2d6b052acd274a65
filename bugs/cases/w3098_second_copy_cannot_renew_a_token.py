"""`renew` certifies a key in a token again if its machine answers, from any copy that has pulled (HSM5, OPS1)."""

from bugs.rig import Faults, Net, bug, deploy, small
from bugs.rig.hsm import Hsm


def shown(net: Net) -> bytes | None:
    with net.client("bob").connect() as link:
        return link.getpeercert(binary_form=True)


@bug("W3098", "fixed", seconds=20, programs=["softhsm2-util"])
def after_the_first_has_missed_it(control: bool) -> Faults:
    """In the control, east is up during the first copy's renewal."""
    hsm = Hsm()
    with deploy(small()) as net:
        hsm.adopt(net, "east")
        net.must("sync")
        second = net.second_directory()
        if not control:
            net.stop("east")
        net.admin("renew", "--node", "east")
        if not control:
            net.start("east")
        net.settle()
        net.must("pull", dir=second)
        old = shown(net)
        done = [net.admin("renew", "--node", "east", dir=second) for _ in range(2)]
        if shown(net) == old:
            yield f"renew exits with {[it.returncode for it in done]}, and east keeps its old certificate: {done[-1].stderr}"
