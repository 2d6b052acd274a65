"""Rekeys through a Keybraid cluster with the unmodified skip-qkd package.

Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.
"""

import sys

import second_fetch
from skip_qkd import MTLSConfig, SkipQKDClient


def main(ca: str, *ends: str) -> None:
    # A client of this package can make only one call.
    def client(port: str, cert: str, key: str) -> SkipQKDClient:
        return SkipQKDClient(f"localhost:{port}", "localhost", MTLSConfig(ca, cert, key))

    alice, bob = ends[:3], ends[3:]
    near, far = (client(*end).capabilities()["localSystemID"] for end in (alice, bob))
    assert len(bytes.fromhex(client(*alice).entropy(128)["randomStr"])) == 16

    def rekey(size: int | None, length: int) -> None:
        issued = client(*alice).request_key(far, size)
        assert len(bytes.fromhex(issued["key"])) == length

        def fetch() -> bool:
            try:
                assert client(*bob).fetch_key_by_id(issued["keyId"], near) == issued
            except RuntimeError as error:
                assert " 400 " in str(error), error
                return False
            return True

        second_fetch.check(fetch, [f"/key/{issued['keyId']}?remoteSystemID={near}"], ca, *bob)

    rekey(None, 32)
    rekey(512, 64)
    print("both ends got the same keys")


if __name__ == "__main__":
    main(*sys.argv[1:])
