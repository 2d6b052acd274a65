"""Computes FORMAT.md's test vectors from its words, with another library, and fails if the page has others."""

import hashlib
import hmac
import sys
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

BINDING = b"\xbb" * 32
CASES = [
    (0x11, 0, 0, 1, "ledger"),
    (0x11, 1, 0, 2, ""),
    (0x11, 0, 1, 4, "pay 10"),
    (0x22, 0, 2, 4, "pay 10"),
    (0x22, 1, 1 << 20, 4, "paid"),
    (0x22, 0, 3, 5, ""),
]


def row(key_byte: int, side: int, number: int, kind: int, body: str) -> str:
    pair_key = bytes([key_byte]) * 32
    mark = hmac.digest(pair_key, (4).to_bytes(8) + b"mark", hashlib.sha256)[:8]
    key = HKDF(SHA256(), 32, BINDING, b"keybraid proxy 1" + bytes([side]) + (number >> 20).to_bytes(8)).derive(pair_key)
    header = bytes([kind]) + len(body).to_bytes(3) + mark
    record = header + AESGCM(key).encrypt(number.to_bytes(12), body.encode(), header)
    return f"| `{key_byte:02x}` | {side} | {number} | {kind} | {body and f'`{body}`'} | `{record.hex()}` |"


if __name__ == "__main__":
    page = (Path(__file__).parent.parent / "FORMAT.md").read_text().splitlines()
    missing = [line for case in CASES if (line := row(*case)) not in page]
    sys.exit("\n".join(missing) or None)
