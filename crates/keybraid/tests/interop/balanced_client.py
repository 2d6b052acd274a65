"""Rekeys until it is ended, with the unmodified etsi-qkd-014-client package and one address for each node.

Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.
Prints each key's ID once both ends have that key.
"""

import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from etsi_qkd_014_client import QKD014Client


def one_key(call: Callable[[], tuple[int, Any]]) -> Any:
    """As an encryptor does, asks again after a broken connection or a 503."""
    while True:
        try:
            code, reply = call()
        except OSError:
            code, reply = 503, None
        if code != 503:
            assert code == 200, reply
            return reply.keys[0]
        time.sleep(0.05)


def main(ca: str, *ends: str) -> None:
    alice, bob = (QKD014Client(f"localhost:{port}", cert, key, ca) for port, cert, key in (ends[:3], ends[3:]))
    last_id = ""
    while True:
        issued = one_key(partial(alice.get_key, "bob"))
        collected = one_key(partial(bob.get_key_with_key_IDs, "alice", [issued.key_id]))
        assert vars(collected) == vars(issued)
        assert issued.key_id > last_id
        last_id = issued.key_id
        print(last_id, flush=True)
        time.sleep(0.02)


if __name__ == "__main__":
    main(*sys.argv[1:])
