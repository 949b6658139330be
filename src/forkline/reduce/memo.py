"""Shares a computation among concurrent callers, and keeps its value for a while."""

import asyncio
import functools
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from forkline.rpc.waiting_callers import SharedCallers

T = TypeVar("T")


class Memo(Generic[T]):
    """Keys must determine their values. A failure is shared but not kept.

    `get_share` returns the share of the capacity that a value takes. The shares sum to at most 1.
    """

    def __init__(
        self,
        expiry_seconds: float,
        max_value_count: int,
        get_share: Callable[[T], float] | None = None,
    ) -> None:
        self._get_share, self._shares = get_share, dict[Hashable, float]()
        self._expiry_seconds = expiry_seconds
        self._max_value_count = max_value_count
        self._tasks: dict[Hashable, asyncio.Task[T]] = {}
        self._callers: dict[Hashable, SharedCallers] = {}  # of each task
        self._timers: dict[Hashable, asyncio.TimerHandle] = {}  # least recently used first

    def __len__(self) -> int:
        return len(self._tasks)

    def __contains__(self, key: Hashable) -> bool:
        return key in self._tasks

    async def get(self, key: Hashable, compute: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Return the value of `key`, calling `compute` only if no other caller has."""
        callers = self._callers.setdefault(key, SharedCallers())

        async def compute_for_all_callers() -> T:
            with callers.replace_current_caller():
                return await compute()

        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(compute_for_all_callers())
            self._tasks[key].add_done_callback(functools.partial(self._keep_value, key))
        task = self._tasks[key]
        if key in self._timers:
            self._timers.pop(key).cancel()
            self._keep_value(key, task)
        with callers.add_current_caller():
            return await asyncio.shield(task)

    def has_value(self, key: Hashable) -> bool:
        """Return whether `get` would return without waiting."""
        return key in self._timers

    def discard_value(self, key: Hashable) -> None:
        """Forget the value of `key`, if it has one."""
        if key in self._timers:
            self._timers.pop(key).cancel()
            self._shares.pop(key, None)
            del self._tasks[key], self._callers[key]

    def discard_values(self) -> None:
        """Forget every value."""
        for key in list(self._timers):
            self.discard_value(key)

    def _keep_value(self, key: Hashable, task: asyncio.Task[T]) -> None:
        if task.cancelled() or task.exception():
            del self._tasks[key], self._callers[key]
            return
        self._timers[key] = task.get_loop().call_later(
            self._expiry_seconds, self.discard_value, key
        )
        if self._get_share and key not in self._shares:
            self._shares[key] = self._get_share(task.result())
            if self._shares[key] > 1:
                self.discard_value(key)
        while len(self._timers) > self._max_value_count or sum(self._shares.values()) > 1:
            self.discard_value(next(iter(self._timers)))
