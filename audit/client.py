"""An ETSI GS QKD 014 client: HTTP/1.1 over mutual TLS, on kept connections."""

import asyncio
import contextlib
import json
import re
import ssl
import time
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from audit.connection import Connection
from audit.record import BROKEN, GAVE_UP, HUNG_UP, TIMED_OUT, UNSENT

# A reply after 200 ms is a miss. None after this is a hang.
PATIENCE_S = 8.0
LENGTH = re.compile(rb"content-length: *(\d+)")
MOST_IDLE = 4


class Reply(NamedTuple):
    status: int
    note: str
    keys: list[list[str]]
    opened: float = 0.0  # When its connection was dialled.
    resent: bool = False


def parse(head: bytes, body: bytes) -> Reply:
    status, content = int(head[9:12]), json.loads(body)
    if status == 200:
        keys = [[key["key_ID"], key["key"]] for key in content["keys"]]
        extensions = content.get("key_container_extension", {})
        return Reply(status, " ".join(k for k, on in extensions.items() if on), keys)
    if status == 503 and b"retry-after:" in head:
        return Reply(status, content["details"][0]["keybraid_reason"], [])
    return Reply(status, content["message"], [])


async def read_reply(connection: Connection) -> Reply:
    data = b""
    while b"\r\n\r\n" not in data:
        data += await connection.receive()
    head, body = data.split(b"\r\n\r\n", 1)
    length = int(LENGTH.findall(head.lower())[0])
    while len(body) < length:
        body += await connection.receive()
    return parse(head.lower(), body)


def identity(net: Path, app: str) -> ssl.SSLContext:
    """An application's, from a directory made by `bundle` or `up`."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations(net / "ca.pem")
    tls.load_cert_chain(net / "apps" / f"{app}.pem", net / "apps" / f"{app}.key")
    return tls


class Application:
    """One application's connections to one machine."""

    def __init__(self, tls: ssl.SSLContext, url: str) -> None:
        self.tls, self.url = tls, urlsplit(url)
        self.idle: list[Connection] = []
        self.dialling = False

    async def connect(self) -> Connection:
        host, port = str(self.url.hostname), self.url.port or 443
        return await Connection.open(self.tls, host, port)

    def needs_warming(self) -> bool:
        while self.idle and not self.idle[-1].is_open():
            self.idle.pop().close()
        return not self.idle and not self.dialling

    async def warm(self) -> None:
        """Opens a connection ahead of need, if the machine will have one."""
        self.dialling = True
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(PATIENCE_S):
                self.idle.append(await self.connect())
        self.dialling = False

    async def post(
        self, path: str, content: Any, token: str = "", hang_up: bool = False
    ) -> Reply:
        """Makes one call. With `hang_up`, closes without reading the reply."""
        body = json.dumps(content)
        request = (
            f"POST /api/v1/keys/{path} HTTP/1.1\r\nHost: {self.url.netloc}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
            + (f"Idempotency-Key: {token}\r\n" if token else "")
            + f"\r\n{body}"
        )
        connection = None
        try:
            async with asyncio.timeout(PATIENCE_S):
                connection = self.idle.pop() if self.idle else await self.connect()
                connection.send(request.encode())
                if hang_up:
                    reply = Reply(HUNG_UP, "", [])
                else:
                    reply = await read_reply(connection)
        except asyncio.CancelledError:
            reply = Reply(GAVE_UP, "", [])
        except TimeoutError:
            reply = Reply(TIMED_OUT, "", [])
        except (OSError, EOFError) as error:
            reply = Reply(BROKEN if connection else UNSENT, type(error).__name__, [])
        if not connection:
            return reply._replace(opened=time.time())
        resent = connection.newly_resent()
        if reply.status > 0 and len(self.idle) < MOST_IDLE:
            self.idle.append(connection)
        else:
            connection.close()
        return reply._replace(opened=connection.opened, resent=resent)
