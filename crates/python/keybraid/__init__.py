"""An application's client for its Keybraid node.

Every call is retried until its deadline, at either machine of the node, in a way that neither wastes a key nor leaves
two applications with different ones.

    with Client("https://a.example:8443", ca="ca.pem", cert="alice.pem", key="alice.key") as alice:
        key = alice.new_key("bob")

    # Alice tells Bob the ID, which is no secret.
    with Client("https://b.example:8443", ca="ca.pem", cert="bob.pem", key="bob.key") as bob:
        assert bob.collect_key("alice", key.id).bytes == key.bytes
"""

from ._client import AsyncClient, Client, Key, Status
from ._errors import BadCredentials, Error, NoAnswer, Refused, Rejected

__all__ = ["AsyncClient", "BadCredentials", "Client", "Error", "Key", "NoAnswer", "Refused", "Rejected", "Status"]
