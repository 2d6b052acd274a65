"""Every client takes the same servers for a node, and refuses the same ones (A2873)."""

import tempfile
import unittest
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
)
from cryptography.x509.oid import ExtendedKeyUsageOID as Use
from rig import KINDS, PATIENCE, Driver, SlowMachine

ONLY_FOR = "# Keybraid trusts the next certificate only for these roles:"
CHAIN_ONLY = "# Keybraid does not trust the next certificate. It only completes the chain.\n"
IN_ORDER = "# Of several certificates for one key, Keybraid obeys the last.\n"
CA, ADDRESS = x509.BasicConstraints(True, None), x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))])


class Cert:
    """Signed by `by`, or by itself. One that `renews` another has its key."""

    def __init__(
        self, name: str, by: "Cert | None", *extensions: x509.ExtensionType, days: int = 9, renews: "Cert | None" = None
    ) -> None:
        self.key: ec.EllipticCurvePrivateKey = renews.key if renews else ec.generate_private_key(ec.SECP256R1())
        self.name, self.serial, today = x509.Name.from_rfc4514_string(f"CN={name}"), x509.random_serial_number(), datetime.now(UTC)
        valid, signer = (today - timedelta(days=9), today + timedelta(days=days)), by or self
        builder = x509.CertificateBuilder(signer.name, self.name, self.key.public_key(), self.serial, *valid)
        for extension in extensions:
            builder = builder.add_extension(extension, isinstance(extension, x509.BasicConstraints | x509.NameConstraints))
        self.pem = builder.sign(signer.key, SHA256()).public_bytes(Encoding.PEM).decode()

    def crl(self, *revoked: "Cert") -> str:
        today = datetime.now(UTC)
        entries = [x509.RevokedCertificateBuilder(each.serial, today).build() for each in revoked]
        builder = x509.CertificateRevocationListBuilder(self.name, today, today + timedelta(days=7), [], entries)
        return builder.sign(self.key, SHA256()).public_bytes(Encoding.PEM).decode()


class Case(NamedTuple):
    what: str
    cas: str
    shown: list[Cert]
    host: str = "127.0.0.1"


def cases(is_good: bool) -> Iterator[Case]:
    """Each bad case differs from its good one in one thing."""

    def node(ca: Cert) -> Cert:
        return Cert("west", ca, ADDRESS)

    root = Cert("root", None, CA)
    issuing = Cert("issuing", root, CA)
    roles = "application, node" if is_good else "application"
    yield Case("a limited CA under a trusted one", f"{root.pem}{ONLY_FOR} {roles}\n{issuing.pem}", [node(issuing), issuing])
    yield Case("a revoked CA of the file", root.pem + issuing.pem + root.crl(*[] if is_good else [issuing]), [node(issuing)])

    networks = x509.NameConstraints([x509.IPAddress(ip_network("127.0.0.0/8" if is_good else "10.0.0.0/8"))], None)
    hosts = x509.NameConstraints([x509.DNSName("localhost" if is_good else "example.org")], None)
    uses = x509.ExtendedKeyUsage([Use.CLIENT_AUTH, *[Use.SERVER_AUTH] * is_good])
    for what, ca in {
        "an expired CA": Cert("root", None, CA, days=9 if is_good else -1),
        "a CA that is kept to some addresses": Cert("root", None, CA, networks),
        "a CA that is kept to clients": Cert("root", None, CA, uses),
    }.items():
        yield Case(what, root.pem + ca.pem, [node(ca)])
        below = Cert("issuing", ca, CA)
        yield Case(f"{what}, above the trusted one", below.pem + CHAIN_ONLY + ca.pem, [node(below)])

    renewed = Cert("root", None, CA, networks, renews=root)
    yield Case("a CA whose renewal is kept to some addresses", IN_ORDER + root.pem + renewed.pem, [node(root)])
    narrow, named = Cert("root", None, CA, hosts), x509.SubjectAlternativeName([x509.DNSName("localhost")])
    yield Case("a CA that is kept to some hosts", narrow.pem, [Cert("west", narrow, named)], "localhost")
    short = Cert("root", None, x509.BasicConstraints(True, int(is_good)))
    below = Cert("issuing", short, CA)
    yield Case("a CA that allows none beneath it", short.pem, [node(below), below])
    yield Case("a node that is a CA", root.pem, [Cert("west", root, ADDRESS, x509.BasicConstraints(not is_good, None))])
    yield Case("a host that is only the common name", root.pem, [Cert("localhost", root, named if is_good else ADDRESS)], "localhost")


class Servers(unittest.TestCase):
    def answers(self, case: Case) -> dict[str, str]:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ca, cert, key = folder / "ca.pem", folder / "node.pem", folder / "node.key"
        ca.write_text(case.cas)
        cert.write_text("".join(link.pem for link in case.shown))
        key.write_bytes(case.shown[0].key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        server = SlowMachine(folder, 0)
        self.addCleanup(server.close)

        def answer(kind: str) -> str:
            # The server asks for no certificate, so any will do.
            driver = Driver(kind, server.url.replace("127.0.0.1", case.host), str(ca), str(cert), str(key), str(int(1000 * PATIENCE)))
            try:
                return driver.ask("status bob") if driver.greeting == "ready" else driver.greeting
            finally:
                driver.kill()

        return {kind: answer(kind) for kind in KINDS}

    def test_a_good_server_is_heard(self) -> None:
        for case in cases(is_good=True):
            with self.subTest(case.what):
                self.assertEqual(self.answers(case), dict.fromkeys(KINDS, "rejected 400"))

    def test_a_bad_one_is_refused_for_good(self) -> None:
        for case in cases(is_good=False):
            with self.subTest(case.what):
                self.assertEqual(self.answers(case), dict.fromkeys(KINDS, "no-answer false"))
