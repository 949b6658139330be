"""A recent result of a read, for callers that must not wait for a slow store."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Generic, TypeVar

from forkline.errors import UnavailableError
from forkline.utils.concurrency import BackgroundTasks

T = TypeVar("T")

MAX_AGE_SECONDS = 1.0
MAX_EXPIRED_SECONDS = 1.0  # of a value that `get_recent_value` returns without a wait


class CachedRead(Generic[T]):
    """Caches the result of `read`, and refreshes it in the background.

    Runs at most one `read` at a time, and only on demand.
    """

    def __init__(self, read: Callable[[], Awaitable[T | None]]) -> None:
        self._read = read
        self._value: T | None = None
        self._expires_at = self._started_at = -math.inf
        self._tasks = BackgroundTasks()

    async def get_value(self, max_wait_seconds: float) -> T | None:
        """Refresh an expired value, and return the result of the last read that has ended.

        That is None if no read has ended within `max_wait_seconds`, or the last one has failed.
        """
        if not self._tasks and (now := asyncio.get_running_loop().time()) >= self._expires_at:
            self._started_at = now
            self._tasks.start(self.refresh_value())
        if self._tasks and max_wait_seconds:
            await asyncio.wait(self._tasks, timeout=max_wait_seconds)
        return self._value

    async def get_recent_value(self, max_wait_seconds: float) -> T | None:
        """Like `get_value`, but wait only if the value expired over `MAX_EXPIRED_SECONDS` ago.

        The wait ends `max_wait_seconds` after the read began, so a hung read delays few callers.
        """
        value, now = await self.get_value(0), asyncio.get_running_loop().time()
        if now < self._expires_at + MAX_EXPIRED_SECONDS:
            return value
        return await self.get_value(max(self._started_at + max_wait_seconds - now, 0))

    async def refresh_value(self) -> T | None:
        value = None
        with suppress(UnavailableError):
            value = await self._read()
        self._value, self._expires_at = value, asyncio.get_running_loop().time() + MAX_AGE_SECONDS
        return value

    async def close(self) -> None:
        await self._tasks.cancel_all()
