"""The trail has each change of configuration, with its old and new values (docs/storage.md).

One approved change drops Rui from the operators, and another turns two-person control off.
The control makes two other approved changes, and looks for those.
"""

import hashlib
import json
import re
import shutil
from pathlib import Path

from cryptography.hazmat.primitives.serialization import (
    Encoding,
    PublicFormat,
    load_pem_private_key,
)

from bugs.rig import Faults, Net, bug, deploy, keybraid, must, ring, scratch
from bugs.rig.tools import Done


def request(*words: object) -> Path:
    file = scratch() / "request.csr"
    file.write_text(must(keybraid("request", *words)).stdout)
    return file


def key_id(key: Path) -> str:
    public = load_pem_private_key(key.read_bytes(), None).public_key()
    return hashlib.sha256(public.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).hexdigest()


class Operators:
    """The steps of docs/approvals.md. Each holder's own files are in `keys`, and `net.dir` is Olga's directory."""

    def __init__(self, net: Net, *names: str) -> None:
        self.net, self.keys, self.names, self.dirs = net, scratch(), names, {"olga": net.dir}
        for machine in net.nodes:
            net.must("sign", request("--config", net[machine].config), "--role", "node", "--out", scratch() / "n.pem")
            (net.dir / "nodes" / machine / "storage.key").unlink()
        for name, role in [(app, "application") for app in net.apps()] + [(name, "operator") for name in names]:
            made = request(name, "--role", role, "--key", self.keys / f"{name}.key")
            net.must("sign", made, "--role", role, "--out", self.keys / f"{name}.pem")
        net.must("install-cert", self.keys / "olga.pem", "--key", self.keys / "olga.key")

    def begin(self, has_rule: bool = True) -> None:
        """Turns the rule on, and gives each other operator a copy of the directory."""
        if has_rule:
            rule = [f'operators.{name} = "{key_id(self.keys / f"{name}.key")}"' for name in self.names]
            self.net.file.write_text("\n".join(["approvals = 2", *rule, self.net.must("export").stdout]))
            self.net.must("apply", self.net.file)
        for name in self.names[1:]:
            self.dirs[name] = shutil.copytree(self.net.dir, scratch() / name)
            for kind in "pem", "key":
                shutil.copy(self.keys / f"{name}.{kind}", self.dirs[name] / f"operator.{kind}")

    def admin(self, name: str, *words: object) -> Done:
        return self.net.admin(*words, dir=self.dirs[name])

    def change(self, *words: object, by: str = "olga", approver: str = "piet") -> Done:
        """Returns the last command: `approve`, unless the first wrote no proposal."""
        self.admin(by, "pull")
        done = self.admin(by, *words)
        if not (proposal := re.search(r"admin approve (\S+)", done.stdout + done.stderr)):
            return done
        self.admin(approver, "pull")
        return self.admin(approver, "approve", proposal[1], "--yes")


@bug("W924", "open", "no entry mentions rui", "no entry mentions approvals", seconds=10)
def operators_and_approvals(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        operators = Operators(net, "olga", "piet", "rui", "sam")
        operators.begin()
        edits = [("rui", r"(?m)^operators\.rui.*", ""), ("approvals", r"(?m)^(approvals|operators).*", "")]
        others = [("renamed", 'name = "n"', 'name = "renamed"'), ("kbps", r"kbps = 200", "kbps = 150")]
        for word, old, new in others if control else edits:
            before = {json.dumps(entry) for entry in net.trail("--events")}
            net.file.write_text(re.sub(old, new, net.file.read_text()))
            must(operators.change("apply", net.file))
            added = " ".join({json.dumps(entry) for entry in net.trail("--events")} - before)
            if word not in added:
                said = set(re.findall(r'"what": "([^"]*)', added))
                yield f"no entry mentions {word}, and the trail says {said}"
