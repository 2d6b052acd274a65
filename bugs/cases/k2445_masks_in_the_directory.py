"""With an HSM no file has a mask in the clear."""

from bugs.rig import Faults, bug, deploy, small, stage
from bugs.rig.hsm import Hsm


@bug("K2445", "open", "in the clear", seconds=15, programs=["cc", "softhsm2-util"])
def in_the_directory() -> Faults:
    hsm = Hsm()
    with deploy(small()) as net:
        mask = (net.dir / "nodes/west/mask.key").read_bytes()
        hsm.adopt(net, "west")
        net.must("sync")
        stage(b"pkcs11:" in (net["west"].folder / "mask.key").read_bytes(), "the machine's own mask is wrapped")
        if copies := [it.name for it in net.dir.rglob("*") if it.is_file() and mask in it.read_bytes()]:
            yield f"the directory has the mask in the clear, in {copies}"
