"""Two ways to wait for the Rust client."""

import asyncio
import builtins
import json
import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Self, TypedDict, TypeVar, cast
from uuid import UUID

from . import _native

T = TypeVar("T")
R = TypeVar("R")
Path = str | os.PathLike[str]


@dataclass(frozen=True, slots=True)
class Key:
    """The marks are those of the whole reply that it came in. Python cannot wipe its bytes."""

    id: UUID
    bytes: builtins.bytes = field(repr=False)
    single_path: bool
    """It took only one path, so only its hybrid layer hides it from each relay on that."""
    possible_repeat: bool
    """It may have been collected before, so what it opens may be a recording."""
    shielded: bool
    """No single relay could learn any of it."""
    gateway: bool = False
    """It crossed a gateway, so another operator has seen it."""


class Status(TypedDict):
    """As in ETSI GS QKD 014. Sizes are in bits."""

    source_KME_ID: str
    target_KME_ID: str
    master_SAE_ID: str
    slave_SAE_ID: str
    key_size: int
    stored_key_count: int
    max_key_count: int
    max_key_per_request: int
    max_key_size: int
    min_key_size: int
    max_SAE_ID_count: int


class _Base:
    def __init__(self, url: str, *, ca: Path, cert: Path, key: Path, deadline: float = 5.0) -> None:
        """Reads the PEM files. It does not connect until the first call.

        For a node with a standby, `url` is both machines' URLs with a comma between. Those of a recovery site follow
        a semicolon. A call may take `deadline` seconds, retries included.
        """
        self._native = _native.Client(url, ca, cert, key, deadline)


class Client(_Base):
    """Threads can share one, but processes cannot."""

    def new_key(self, slave: str) -> Key:
        """One 256-bit key that `slave` can collect by its ID."""
        return self.new_keys(slave)[0]

    def new_keys(self, slave: str, count: int = 1, *, bits: int = 256, shielded: bool = False) -> list[Key]:
        """All the keys asked for, or none."""
        return _wait(self._native.new_keys(slave, count, bits, shielded), _keys)

    def collect_key(self, master: str, key_id: UUID | str) -> Key:
        """A key is given until it is finished. After a failure or a cancellation, ask this client again for the same ID."""
        return self.collect_keys(master, [key_id])[0]

    def collect_keys(self, master: str, key_ids: Iterable[UUID | str]) -> list[Key]:
        """The keys in the order of `key_ids`, or none."""
        return _wait(self._native.collect_keys(master, _numbers(key_ids)), _keys)

    def status(self, slave: str) -> Status:
        return cast(Status, _wait(self._native.status(slave), json.loads))

    def close(self) -> None:
        """Shows the node that every reply has been read. Use it once the keys are safe."""
        _wait(self._native.close(True), bool)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """After an exception, the last key can be collected again."""
        _wait(self._native.close(kind is None), bool)


class AsyncClient(_Base):
    """The same as `Client`, for asyncio. Tasks can share one, and a call can be cancelled."""

    async def new_key(self, slave: str) -> Key:
        return (await self.new_keys(slave))[0]

    async def new_keys(self, slave: str, count: int = 1, *, bits: int = 256, shielded: bool = False) -> list[Key]:
        return await _await(self._native.new_keys(slave, count, bits, shielded), _keys)

    async def collect_key(self, master: str, key_id: UUID | str) -> Key:
        return (await self.collect_keys(master, [key_id]))[0]

    async def collect_keys(self, master: str, key_ids: Iterable[UUID | str]) -> list[Key]:
        return await _await(self._native.collect_keys(master, _numbers(key_ids)), _keys)

    async def status(self, slave: str) -> Status:
        return cast(Status, await _await(self._native.status(slave), json.loads))

    async def close(self) -> None:
        await _await(self._native.close(True), bool)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        await _await(self._native.close(kind is None), bool)


def _keys(keys: list[tuple[int, bytes, bool, bool, bool, bool]]) -> list[Key]:
    return [Key(UUID(int=key[0]), *key[1:]) for key in keys]


def _numbers(key_ids: Iterable[UUID | str]) -> list[int]:
    return [UUID(str(key_id)).int for key_id in key_ids]


def _wait(call: "_native.Call[T]", convert: Callable[[T], R]) -> R:
    """A signal's handler can raise at any step, so the conversion is covered too."""
    try:
        os.read(call.fileno(), 1)
        result = convert(call.result())
        call.confirm()
        return result
    except BaseException:
        call.cancel()
        raise


async def _await(call: "_native.Call[T]", convert: Callable[[T], R]) -> R:
    loop, has_ended = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(call.fileno(), has_ended.set)
    try:
        await has_ended.wait()
    except BaseException:
        call.cancel()
        raise
    finally:
        loop.remove_reader(call.fileno())
    return _wait(call, convert)
