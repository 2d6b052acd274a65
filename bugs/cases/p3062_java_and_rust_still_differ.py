"""The Java client takes the servers that `keybraid key` takes, and no others (docs/applications.md#from-java)."""

import socket
import ssl
import threading
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from bugs.rig import ROOT, Faults, bug, keybraid, must, run, scratch, stage
from bugs.rig.certificates import NEW_KEY

PROGRAM = """
import java.nio.file.Path;

public class Program {
    public static void main(String[] args) throws Exception {
        try (var alice = keybraid.Client.open(args[0], Path.of(args[1]), Path.of(args[2]), Path.of(args[3]))) {
            System.out.println(alice.newKey("bob").id());
        }
    }
}
"""
KEY = '{"keys": [{"key_ID": "11111111-1111-8111-8111-111111111111", "key": "' + "A" * 43 + '="}]}'
REPLY = f"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {len(KEY)}\r\n\r\n{KEY}".encode()
HOST, GSON = "127.0.0.1", "/usr/share/java/gson.jar"
CA, ADDRESS = "basicConstraints=critical,CA:TRUE", f"subjectAltName=IP:{HOST}"
KEPT = f"{CA} nameConstraints=critical,permitted;DNS:example.test"


class Case(NamedTuple):
    """The extensions of the CA and of the node. `trigger` is the part of them that the control leaves out."""

    ca: str
    node: str
    trigger: str
    is_good: bool = True


CASES = {
    "a wildcard beside the address": Case(KEPT, f"{ADDRESS},DNS:*.example.test", "*."),
    "an underscore beside the address": Case(KEPT, f"{ADDRESS},DNS:key_node.example.test", "_"),
    "a root with an unknown critical extension": Case(
        f"{CA} 1.2.3.4=critical,ASN1:NULL", ADDRESS, " 1.2.3.4=critical,ASN1:NULL", False
    ),
}


def certify(folder: Path, name: str, extensions: str, *signer: str) -> None:
    added = [word for extension in extensions.split() for word in ("-addext", extension)]
    words = f"req -x509 -config /dev/null {NEW_KEY} -keyout {name}.key -out {name}.pem -subj /CN={name}"
    must(run("openssl", *words.split(), *added, *signer, cwd=folder))


def serve(folder: Path) -> str:
    tls, listener = (ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.create_server((HOST, 0)))
    tls.load_cert_chain(folder / "node.pem", folder / "node.key")

    def answer() -> None:
        while True:
            with suppress(OSError), tls.wrap_socket(listener.accept()[0], server_side=True) as link:
                while link.recv(1 << 16):
                    link.sendall(REPLY)

    threading.Thread(target=answer, daemon=True).start()
    return f"https://{HOST}:{listener.getsockname()[1]}"


@bug("P3062", "fixed", seconds=20, programs=["java", "javac", "openssl"])
def beside_the_rust_client(control: bool) -> Faults:
    return compare(CASES, control)


@bug("A3482", "fixed", seconds=10, programs=["java", "javac", "openssl"])
def with_what_only_java_took(control: bool) -> Faults:
    usage, wildcard = " extendedKeyUsage=anyExtendedKeyUsage", ",DNS:*.example.test"
    excluding = f"{CA} nameConstraints=critical,excluded;DNS:bank.example.test"
    cases = {
        "any extended usage": Case(CA, ADDRESS + usage, usage, False),
        "a wildcard that covers an excluded host": Case(excluding, ADDRESS + wildcard, wildcard, False),
        "a wildcard that covers none": Case(excluding, f"{ADDRESS},DNS:*.nodes.example.test", "*."),
    }
    return compare(cases, control)


@bug("P3680", "open", "only Rust takes", seconds=10, programs=["java", "javac", "openssl"])
def with_only_key_agreement(control: bool) -> Faults:
    usage = " keyUsage=keyAgreement"
    return compare({"only key agreement": Case(CA, ADDRESS + usage, usage)}, control)


def compare(cases: dict[str, Case], control: bool) -> Faults:
    classes = scratch()
    (classes / "Program.java").write_text(PROGRAM)
    must(run("javac", "-cp", GSON, "-d", classes, classes / "Program.java", *ROOT.glob("java/src/main/java/keybraid/*.java")))
    for what, case in cases.items():
        folder, left_out = scratch(), case.trigger * control
        certify(folder, "ca", case.ca.replace(left_out, ""))
        certify(folder, "node", case.node.replace(left_out, ""), "-CA", "ca.pem", "-CAkey", "ca.key")
        # The server asks for no certificate, so any will do.
        url, ca, cert, key = (serve(folder), folder / "ca.pem", folder / "node.pem", folder / "node.key")
        is_good = case.is_good or control
        rust = keybraid("key", "--url", url, "--ca", ca, "--cert", cert, "--key", key, "new", "bob")
        stage((rust.returncode == 0) == is_good, f"{what}: {rust.stdout}{rust.stderr}")
        java = run("java", "-XX:-UsePerfData", "-cp", f"{classes}:{GSON}", "Program", url, ca, cert, key)
        if (java.returncode == 0) != is_good:
            yield f"with {what}, only {'Rust' if is_good else 'Java'} takes the key"
