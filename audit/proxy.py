"""A TCP relay between nodes, which can hold their traffic back or damage it."""

import asyncio
import contextlib
from functools import partial


class Proxy:
    def __init__(self) -> None:
        self.cut_off: set[str] = set()
        self.garbled: set[str] = set()

    async def listen(self, ends: set[str], address: str) -> str:
        """Relays the traffic between `ends` to `address`. Returns where to dial."""
        serve = partial(self.serve, ends, address)
        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def passable(self, ends: set[str]) -> None:
        while len(ends & self.cut_off) == 1:
            await asyncio.sleep(0.05)

    async def serve(
        self,
        ends: set[str],
        address: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        host, port = address.rsplit(":", 1)
        ended = contextlib.suppress(OSError, asyncio.CancelledError)
        with contextlib.closing(writer), ended:
            await self.passable(ends)
            far_reader, far_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(
                self.copy(ends, reader, far_writer), self.copy(ends, far_reader, writer)
            )

    async def copy(
        self, ends: set[str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    # What was held back arrives when the partition ends, long out of date.
                    await self.passable(ends)
                    if ends == self.garbled:
                        data = data[:-1] + bytes([data[-1] ^ 1])
                    writer.write(data)
                    await writer.drain()
            await self.passable(ends)
