"""The Java client takes no key from a server that `keybraid key` refuses (docs/certificates.md)."""

import json
import socket
import ssl
import threading
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from ipaddress import ip_network
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding

from bugs.rig import (
    ROOT,
    Faults,
    Net,
    bug,
    bundle,
    diamond,
    keybraid,
    must,
    run,
    scratch,
    stage,
)
from bugs.rig.certificates import Cert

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
KEY = json.dumps({"keys": [{"key_ID": "11111111-1111-8111-8111-111111111111", "key": "A" * 43 + "="}]})
REPLY = f"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {len(KEY)}\r\n\r\n{KEY}".encode()
HOST, GSON = "127.0.0.1", "/usr/share/java/gson.jar"


def joined(*files: Path) -> Path:
    (file := scratch() / "all.pem").write_text("".join(it.read_text() for it in files))
    return file


def serve(cert: Cert, *above: Cert) -> int:
    """A server that gives a key of its own choice."""
    tls, listener = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.create_server((HOST, 0))
    tls.load_cert_chain(joined(*(it.file for it in (cert, *above))), cert.key_file)

    def answer() -> None:
        while True:
            with suppress(OSError), tls.wrap_socket(listener.accept()[0], server_side=True) as link:
                while link.recv(1 << 16):
                    link.sendall(REPLY)

    threading.Thread(target=answer, daemon=True).start()
    return int(listener.getsockname()[1])


def root(name: str, days: int, permitted: str = "0.0.0.0/0") -> Cert:
    ca, today = Cert(name, is_ca=True), datetime.now(UTC)
    valid = today - timedelta(days=9), today + timedelta(days=days)
    builder = x509.CertificateBuilder(ca.name, ca.name, ca.key.public_key(), ca.serial, *valid)
    builder = builder.add_extension(x509.BasicConstraints(True, None), critical=True)
    builder = builder.add_extension(x509.NameConstraints([x509.IPAddress(ip_network(permitted))], None), critical=True)
    ca.file.write_bytes(builder.sign(ca.key, SHA256()).public_bytes(Encoding.PEM))
    return ca


def cases(net: Net, own: Cert, control: bool) -> dict[str, tuple[Path, str]]:
    """The file of CAs and the server's URL."""

    def node(ca: Cert) -> str:
        return f"https://{HOST}:{serve(Cert('CN=west', ca, address=HOST), ca)}"

    desks, dropped = Cert("CN=desks", own, is_ca=True), Cert("CN=dropped", own, is_ca=True)
    net.must("--offline", "trust-ca", desks.file, *["--role", "node"] * control)
    old, narrow = root("CN=old", 9 if control else -1), root("CN=narrow", 9, "127.0.0.0/8" if control else "10.0.0.0/8")
    crl = own.with_crl(*[] if control else [dropped])
    lone = Cert("CN=west", dropped, address=HOST)
    named = Cert("CN=localhost", own, address=HOST)
    return {
        "a CA that is only for applications": (net.dir / "ca.pem", node(desks)),
        "a CA that the file's CRL revokes": (joined(crl, dropped.file), f"https://{HOST}:{serve(lone)}"),
        "an expired CA": (joined(own.file, old.file), node(old)),
        "a host outside the CA's constraints": (joined(own.file, narrow.file), node(narrow)),
        "a host that is only the common name": (own.file, f"https://{HOST if control else 'localhost'}:{serve(named)}"),
    }


@bug("A2873", "open", "for applications", "CRL", "expired", "constraints", "common name", seconds=20, programs=["java", "javac"])
def beside_the_rust_client(control: bool) -> Faults:
    """In the control each certificate is good."""
    folder, own = scratch(), Cert("CN=own", is_ca=True)
    (folder / "Program.java").write_text(PROGRAM)
    must(run("javac", "-cp", GSON, "-d", folder, folder / "Program.java", *ROOT.glob("java/src/main/java/keybraid/*.java")))
    with bundle(diamond(), "--ca-cert", own.file, "--ca-key", own.key_file) as net:
        cert, key = net.dir / "apps/alice.pem", net.dir / "apps/alice.key"
        for what, (cas, url) in cases(net, own, control).items():
            rust = keybraid("key", "--url", url, "--ca", cas, "--cert", cert, "--key", key, "new", "bob")
            stage((rust.returncode == 0) == control, f"{what}: {rust.stdout}{rust.stderr}")
            java = run("java", "-XX:-UsePerfData", "-cp", f"{folder}:{GSON}", "Program", url, cas, cert, key)
            if (java.returncode == 0) != control:
                yield f"with {what}, Java {'fails' if control else 'takes the key, and Rust refuses'}"
