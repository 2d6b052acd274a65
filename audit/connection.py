"""A TLS connection on the event loop.

asyncio's own streams take 256 kB each and free it only in a full garbage collection,
which thousands of applications that reconnect after every fault cannot afford.
"""

import asyncio
import socket
import ssl
import sys
import time
from collections.abc import Callable
from functools import cache
from typing import TypeVar

T = TypeVar("T")
ESTABLISHED = 1
# A machine that loses power resets nothing until it is sent something. So probe a
# silent connection, and give up a dial before the kernel's backoff grows long.
TCP_OPTIONS = {
    socket.TCP_NODELAY: 1,
    socket.TCP_KEEPIDLE: 2,
    socket.TCP_KEEPINTVL: 1,
    socket.TCP_KEEPCNT: 100,
    socket.TCP_SYNCNT: 1,
}


class Connection:
    def __init__(self, tls: ssl.SSLSocket, opened: float) -> None:
        self.tls, self.opened, self.resent = tls, opened, 0

    @classmethod
    async def open(cls, context: ssl.SSLContext, host: str, port: int) -> "Connection":
        opened = time.time()
        with socket.socket() as plain:
            plain.setblocking(False)
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in TCP_OPTIONS.items():
                plain.setsockopt(socket.IPPROTO_TCP, option, value)
            await asyncio.get_running_loop().sock_connect(plain, (address(host), port))
            tls = context.wrap_socket(
                plain, server_hostname=host, do_handshake_on_connect=False
            )
        connection = cls(tls, opened)
        try:
            await connection.when_ready(tls.do_handshake)
        except BaseException:
            connection.close()
            raise
        return connection

    async def when_ready(self, operation: Callable[[], T]) -> T:
        loop = asyncio.get_running_loop()
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                ready = asyncio.Event()
            loop.add_reader(self.tls.fileno(), ready.set)
            try:
                await ready.wait()
            finally:
                loop.remove_reader(self.tls.fileno())

    def send(self, request: bytes) -> None:
        """A request is far smaller than the socket's buffer, so this never waits."""
        self.tls.sendall(request)

    async def receive(self) -> bytes:
        if data := await self.when_ready(lambda: self.tls.recv(16384)):
            return data
        raise EOFError

    def newly_resent(self) -> bool:
        """Whether a packet has gone unacknowledged since this was last asked.

        The far kernel acknowledges for a slow node too, so this is the network's doing.
        """
        info = self.tls.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
        total_retrans = int.from_bytes(info[100:], sys.byteorder)
        before, self.resent = self.resent, total_retrans
        return self.resent > before

    def is_open(self) -> bool:
        state = self.tls.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
        return state[0] == ESTABLISHED

    def close(self) -> None:
        self.tls.close()


@cache
def address(host: str) -> str:
    return socket.gethostbyname(host)
