"""Puts a long line in front of each `NAME HOST:PORT` on standard input, and prints the addresses to use instead.

Usage: detour.py ROUND_TRIP_MS
"""

import asyncio
import contextlib
import functools
import sys

ONE_WAY_S = float(sys.argv[1]) / 2000


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 16):
            loop.call_later(ONE_WAY_S, sink.write, data)
    loop.call_later(ONE_WAY_S, sink.close)


async def bridge(address: str, near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
    try:
        far_in, far_out = await asyncio.open_connection(*address.rsplit(":", 1))
    except OSError:
        return near_out.close()
    await asyncio.gather(carry(near_in, far_out), carry(far_in, near_out))


async def main() -> None:
    for name, address in map(str.split, sys.stdin):
        server = await asyncio.start_server(functools.partial(bridge, address), "127.0.0.1", 0)
        print(name, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
    print("ready", flush=True)
    await asyncio.Event().wait()


asyncio.run(main())
