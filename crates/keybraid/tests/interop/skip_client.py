"""Rekeys through a Keybraid cluster with the unmodified skip-qkd package.

Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.
"""

import socket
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

    def issue(size: int | None, length: int) -> second_fetch.Fetch:
        issued = client(*alice).request_key(far, size)
        assert len(bytes.fromhex(issued["key"])) == length

        def fetch() -> bool:
            slave = client(*bob)
            # Otherwise the kernel holds the request back for 40 ms, and every fetch would seem late.
            slave._get_connection().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                assert slave.fetch_key_by_id(issued["keyId"], near) == issued
            except RuntimeError as error:
                assert " 400 " in str(error), error
                return False
            return True

        return fetch

    second_fetch.check(lambda: issue(None, 32))
    second_fetch.check(lambda: issue(512, 64))
    print("both ends got the same keys")


if __name__ == "__main__":
    main(*sys.argv[1:])
