"""Rekeys through a Keybraid cluster with the unmodified skip-qkd package.

Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.
"""

import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from skip_qkd import MTLSConfig, SkipQKDClient


def served(connect: Callable[[], SkipQKDClient], call: Callable[..., Any], *arguments: object) -> Any:
    """Asks again after a 503. A client of this package can make only one call."""
    for _ in range(200):
        try:
            return call(connect(), *arguments)
        except RuntimeError as error:
            if " 503 " not in str(error):
                raise
        time.sleep(0.05)
    raise AssertionError("refused again and again")


def main(ca: str, *ends: str) -> None:
    def client(port: str, cert: str, key: str) -> SkipQKDClient:
        return SkipQKDClient(f"localhost:{port}", "localhost", MTLSConfig(ca, cert, key))

    alice, bob = (partial(served, partial(client, *end)) for end in (ends[:3], ends[3:]))
    near, far = (end(SkipQKDClient.capabilities)["localSystemID"] for end in (alice, bob))
    assert len(bytes.fromhex(alice(SkipQKDClient.entropy, 128)["randomStr"])) == 16

    for size, length in [(None, 32), (512, 64)]:
        issued = alice(SkipQKDClient.request_key, far, size)
        assert len(bytes.fromhex(issued["key"])) == length
        assert bob(SkipQKDClient.fetch_key_by_id, issued["keyId"], near) == issued
        try:
            # On a busy machine the client can close too late to count as having read the reply.
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                bob(SkipQKDClient.fetch_key_by_id, issued["keyId"], near)
        except RuntimeError as error:
            assert " 400 " in str(error), error
        else:
            raise AssertionError("a key was served again and again")
    print("both ends got the same keys")


if __name__ == "__main__":
    main(*sys.argv[1:])
