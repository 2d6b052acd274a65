"""Several operators, with or without two-person control, and the ways from them to the nodes."""

import hashlib
import json
import re
import shutil
import socket
import threading
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    PublicFormat,
    load_pem_private_key,
)

from bugs.rig.client import Client
from bugs.rig.lines import Line
from bugs.rig.net import Net
from bugs.rig.tools import Done, keybraid, must, scratch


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

    def caller(self, name: str, at: str, files: str = "") -> Client:
        stem = self.keys / (files or name)
        return self.net.caller(name, at, self.net.tls(stem.with_suffix(".pem"), stem.with_suffix(".key")))


def operators_ways(net: Net) -> dict[str, Line]:
    """Puts a line between the operators and each node. Call it before the bundles are installed."""
    network, ways = json.loads((net.dir / "map.json").read_text()), {}
    for node in network["nodes"]:
        host, port = node["url"].removeprefix("https://").split(":")
        listener, ways[node["name"]] = socket.create_server((host, 0)), Line()
        threading.Thread(target=ways[node["name"]].serve, args=(listener, (host, int(port))), daemon=True).start()
        node["url"] = f"https://{host}:{listener.getsockname()[1]}"
    (net.dir / "map.json").write_text(json.dumps(network))
    net.must("--offline", "sync")
    return ways


def reach_only(ways: dict[str, Line], *nodes: str) -> None:
    for node, way in ways.items():
        way.is_cut, way.round_trip_s = node not in nodes, 0


def lasting(seconds: int, cert: Path, ca_key: Path) -> Path:
    """The same certificate, as its CA would have issued it yesterday to end in this many seconds."""
    old, today, file = x509.load_pem_x509_certificate(cert.read_bytes()), datetime.now(UTC), scratch() / cert.name
    valid = today - timedelta(days=1), today + timedelta(seconds=seconds)
    new = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), x509.random_serial_number(), *valid, list(old.extensions)
    )
    signer = load_pem_private_key(ca_key.read_bytes(), None)
    assert isinstance(signer, ec.EllipticCurvePrivateKey)
    file.write_bytes(new.sign(signer, SHA256()).public_bytes(Encoding.PEM))
    return file
