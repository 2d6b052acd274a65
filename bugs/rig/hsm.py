"""SoftHSM2, behind the module that the Rust tests use."""

import os

from bugs.case import ROOT
from bugs.rig.net import Net
from bugs.rig.operators import request
from bugs.rig.tools import keybraid, must, run, scratch

MODULE = ROOT / "crates/keybraid/tests/processes/hsm/module.c"


class Hsm:
    """One token. Make it before the network, since only programs that start afterwards can reach it."""

    def __init__(self) -> None:
        self.folder = folder = scratch()
        os.environ.update(HSM=str(folder), SOFTHSM2_CONF=f"{folder}/conf", XDG_STATE_HOME=str(folder))
        (folder / "tokens").mkdir()
        (folder / "conf").write_text(f"directories.tokendir = {folder}/tokens")
        (folder / "pin").write_text("918273")
        must(run("cc", "-shared", "-fPIC", MODULE, "-o", folder / "module.so"))
        must(run("softhsm2-util", "--init-token", "--free", "--label=bank", "--pin=918273", "--so-pin=5555"))

    def uri(self, label: str) -> str:
        return f"pkcs11:token=bank;object={label}?module-path={self.folder}/module.so&pin-source={self.folder}/pin"

    def adopt(self, net: Net, machine: str, label: str = "") -> None:
        """Gives a running machine a key in the token, and has that wrap its storage key."""
        config, label = net[machine].config, label or machine
        net.must("sign", request("--config", config, "--key", self.uri(label)), "--role", "node", "--out", scratch() / "n.pem")
        must(keybraid("storage-key", "--config", config, "--wrap", self.uri(f"{label}-storage")))
