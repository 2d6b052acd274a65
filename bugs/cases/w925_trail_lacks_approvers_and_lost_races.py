"""The trail has each change of configuration, with who made or approved it (docs/storage.md).

A node is stopped during two approved changes, or in the control during one.
In the second case it takes a change that then loses a race. That control looks at a node on the winning side.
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

from bugs.rig import Faults, Net, bug, deploy, keybraid, must, ring, scratch, wait_for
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


@bug("W925", "open", "but not that rui approved it", seconds=10)
def two_editions_at_once(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        operators = Operators(net, "olga", "piet", "rui")
        operators.begin()
        net.stop("west")
        operators.change("cap", "alice", 7654321, approver="rui")
        if not control:
            operators.change("cap", "bob", 5000)
        net.start("west")
        net.settle("west")
        must(operators.admin("olga", "pull"))
        wait_for("the entry", lambda: "-> 7654321" in json.dumps(net.trail("--node", "west", "--events")))
        if not any("approved" in line and "rui" in line for line in map(json.dumps, net.trail("--node", "west", "--events"))):
            yield "west's trail has alice's new cap, but not that rui approved it"


@bug("W925", "open", "but not that it lost", seconds=15)
def after_a_lost_race(control: bool) -> Faults:
    with deploy(ring(west=["alice"], east=["bob"], north=[])) as net:
        other, node = net.second_directory(), "east" if control else "west"
        net.stop("east", "north")
        net.admin("cap", "alice", 7654321, dir=other)
        net.stop("west")
        net.start("east", "north")
        wait_for("two nodes", lambda: all(net[name].monitor("/healthz")[0] == 200 for name in ("east", "north")))
        net.admin("cap", "bob", 5000)
        net.start("west")
        wait_for("the conflict", lambda: all("config-conflict" in net[name].alarms() for name in net.nodes))
        net.admin("pull")
        net.must("sync")
        lines = [line for line in map(json.dumps, net.trail("--node", node, "--events")) if "7654321" in line]
        print(*lines, sep="\n")
        if not any("lost-a-race" in line for line in lines):
            yield f"{node}'s trail has alice's cap {len(lines)} times, but not that it lost and was undone"
