"""These clients close after each call, which does not show that they have read a key. A next request on the connection does."""

import ssl
from collections.abc import Callable
from http.client import HTTPSConnection

Fetch = Callable[[], bool]
"""Returns whether it got the issued keys, or false for a 400. Anything else is its own failure."""


def check(fetch: Fetch, paths: list[str], ca: str, port: str, cert: str, key: str) -> None:
    """A second fetch must get the same keys. Once the slave is seen to read each from `paths`, a third must be refused."""
    assert fetch(), "the first fetch was refused"
    assert fetch(), "a close was taken for a reading"
    tls = ssl.create_default_context(cafile=ca)
    tls.load_cert_chain(cert, key)
    connection = HTTPSConnection("localhost", int(port), context=tls)
    for status in (200, 400):
        for path in paths:
            connection.request("GET", path)
            reply = connection.getresponse()
            assert reply.status == status, reply.read()
            reply.read()
    connection.close()
    assert not fetch(), "a key was served after it had been read"
