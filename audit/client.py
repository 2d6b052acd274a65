"""An ETSI GS QKD 014 client: HTTP/1.1 over mutual TLS, on kept connections."""

import asyncio
import json
import re
import ssl
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from audit.record import BROKEN, HUNG_UP, TIMED_OUT, UNSENT

# Four times the 2 s within which a node promises at least a refusal.
PATIENCE_S = 8.0
LENGTH = re.compile(rb"content-length: *(\d+)")
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Identity(NamedTuple):
    url: str
    ca: Path
    cert: Path
    key: Path


class Reply(NamedTuple):
    status: int
    note: str
    keys: list[list[str]]


def parse(head: bytes, body: bytes) -> Reply:
    status, content = int(head[9:12]), json.loads(body)
    if status == 200:
        keys = [[key["key_ID"], key["key"]] for key in content["keys"]]
        extensions = content.get("key_container_extension", {})
        return Reply(status, " ".join(k for k, on in extensions.items() if on), keys)
    if status == 503 and b"retry-after:" in head:
        return Reply(status, content["details"][0]["keybraid_reason"], [])
    return Reply(status, content["message"], [])


class Application:
    def __init__(self, identity: Identity) -> None:
        self.url = urlsplit(identity.url)
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(identity.ca)
        self.tls.load_cert_chain(identity.cert, identity.key)
        self.idle: list[Connection] = []

    async def connect(self) -> Connection:
        while self.idle:
            reader, writer = self.idle.pop()
            if not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.transport.abort()
        host, port = self.url.hostname, self.url.port
        return await asyncio.open_connection(host, port, ssl=self.tls)

    async def post(self, path: str, content: Any, token: str, hang_up: bool) -> Reply:
        """Makes one call. With `hang_up`, closes without reading the reply."""
        body = json.dumps(content)
        request = (
            f"POST /api/v1/keys/{path} HTTP/1.1\r\nHost: {self.url.netloc}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
            + (f"Idempotency-Key: {token}\r\n" if token else "")
            + f"\r\n{body}"
        )
        writer = None
        try:
            async with asyncio.timeout(PATIENCE_S):
                reader, writer = await self.connect()
                writer.write(request.encode())
                if hang_up:
                    writer.transport.abort()
                    return Reply(HUNG_UP, "", [])
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                answer = await reader.readexactly(int(LENGTH.findall(head)[0]))
        except (OSError, EOFError) as error:
            if writer:
                writer.transport.abort()
            if isinstance(error, TimeoutError):
                return Reply(TIMED_OUT, "", [])
            return Reply(BROKEN if writer else UNSENT, type(error).__name__, [])
        self.idle.append((reader, writer))
        return parse(head, answer)
