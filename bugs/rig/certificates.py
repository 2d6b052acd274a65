"""Outside CAs: in memory, or as an operator makes them with `openssl`."""

from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
)

from bugs.rig.tools import must, run, scratch

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


class Cert:
    """Signed by `by`, or by itself. `subject` is such as "CN=alice"."""

    def __init__(self, subject: str, by: "Cert | None" = None, is_ca: bool = False, address: str = "") -> None:
        self.name, self.key = x509.Name.from_rfc4514_string(subject), ec.generate_private_key(ec.SECP256R1())
        self.serial, signer, today = x509.random_serial_number(), by or self, datetime.now(UTC)
        valid = today - timedelta(hours=1), today + timedelta(days=400)
        builder = x509.CertificateBuilder(signer.name, self.name, self.key.public_key(), self.serial, *valid)
        builder = builder.add_extension(x509.BasicConstraints(is_ca, None), critical=True)
        if address:
            builder = builder.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address(address))]), False)
        folder = scratch()
        self.file, self.key_file = folder / "cert.pem", folder / "cert.key"
        self.file.write_bytes(builder.sign(signer.key, SHA256()).public_bytes(Encoding.PEM))
        self.key_file.write_bytes(self.key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))

    def with_crl(self, *revoked: "Cert") -> Path:
        """A file with this CA's certificate and a CRL."""
        today, file = datetime.now(UTC), scratch() / "crl.pem"
        entries = [x509.RevokedCertificateBuilder(each.serial, today).build() for each in revoked]
        builder = x509.CertificateRevocationListBuilder(self.name, today, today + timedelta(days=7), [], entries)
        file.write_bytes(self.file.read_bytes() + builder.sign(self.key, SHA256()).public_bytes(Encoding.PEM))
        return file


def large_crl() -> Path:
    """It makes each later edition about 760 kB."""
    ca, today, file = Cert("CN=outside", is_ca=True), datetime.now(UTC), scratch() / "crl.pem"
    entries = [x509.RevokedCertificateBuilder(x509.random_serial_number(), today).build() for _ in range(10_000)]
    builder = x509.CertificateRevocationListBuilder(ca.name, today, today + timedelta(days=7), [], entries)
    file.write_bytes(ca.file.read_bytes() + builder.sign(ca.key, SHA256()).public_bytes(Encoding.PEM))
    return file


class OpensslCa:
    def __init__(self, name: str) -> None:
        self.folder = scratch()
        self.file = self.folder / "ca.pem"
        self.openssl(
            f"req -x509 {NEW_KEY} -keyout ca.key -out ca.pem -subj /CN={name} -days 3650 -addext keyUsage=keyCertSign"
        )

    def openssl(self, words: str, *more: object) -> None:
        must(run("openssl", *words.split(), *more, cwd=self.folder))

    def sign(self, request: Path) -> Path:
        out = self.folder / f"{request.stem}.pem"
        self.openssl("x509 -req -CA ca.pem -CAkey ca.key -days 400 -copy_extensions copy", "-in", request, "-out", out)
        return out

    def sign_requests(self, directory: Path) -> list[Path]:
        return [self.sign(request) for request in sorted((directory / "requests").glob("*.csr"))]
