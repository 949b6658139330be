"""The order in which a reducer computes. It affects latency and memory, and never a result."""

import asyncio
import contextlib
import threading
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Hashable
from dataclasses import dataclass, field
from typing import Literal, TypeVar

from msgspec.structs import replace

from forkline.batch_sets import subtract_batches
from forkline.pooling.queries import Rounds
from forkline.replication.reducers import Selection

T = TypeVar("T")
Purpose = Literal["poll", "seal", "comparison"]
# The cost of a reduce: milliseconds, tenths of a second, seconds to rebuild an index, or more.
CostClass = Literal["small", "indexed", "unindexed", "partitioned"]

# Each operation in progress pins its index in memory and occupies a thread. Every purpose and cost
# class has its own queue, so that no seal waits behind a poll, and no small run behind a large one.
MAX_CONCURRENCY: dict[Purpose, dict[CostClass, int]] = {
    "poll": {"small": 2, "indexed": 3, "unindexed": 2, "partitioned": 1},
    "seal": {"small": 3, "indexed": 3, "unindexed": 2, "partitioned": 2},
    "comparison": {"small": 1, "indexed": 1, "unindexed": 1, "partitioned": 1},
}
MAX_POLL_PAUSE_SECONDS = 0.2


class ReduceQueues:
    """Bounds the operations in progress, and pauses polls while a short seal computes."""

    def __init__(self) -> None:
        self._queues = {
            (purpose, cost_class): asyncio.Semaphore(limit)
            for purpose, limits in MAX_CONCURRENCY.items()
            for cost_class, limit in limits.items()
        }
        self._long_operation_count = 0
        self._short_seal_count = 0
        self._has_no_short_seal = threading.Event()
        self._has_no_short_seal.set()

    @property
    def is_idle(self) -> bool:
        """Whether no long operation is in progress, and no queue is full."""
        return not (self._long_operation_count or any(q.locked() for q in self._queues.values()))

    @contextlib.asynccontextmanager
    async def admit(self, purpose: Purpose, cost_class: CostClass) -> AsyncIterator[None]:
        is_long = cost_class in ("unindexed", "partitioned")
        is_short_seal = purpose == "seal" and not is_long
        async with self._queues[purpose, cost_class]:
            self._count_operations(is_long, is_short_seal)
            try:
                yield
            finally:
                self._count_operations(-is_long, -is_short_seal)

    def yield_to_seals(self, rounds: Rounds[T]) -> Rounds[T]:
        """Return `rounds`, which then block before a round while a short seal is in progress.

        Threads share one interpreter lock, so a lower thread priority would delay the seal too.
        """
        remaining_seconds, answers = MAX_POLL_PAUSE_SECONDS, None
        while True:
            paused_at = time.monotonic()
            self._has_no_short_seal.wait(max(remaining_seconds, 0))
            remaining_seconds -= time.monotonic() - paused_at
            try:
                queries = next(rounds) if answers is None else rounds.send(answers)
            except StopIteration as stop:
                value: T = stop.value
                return value
            answers = yield queries

    def _count_operations(self, long_change: int, short_seal_change: int) -> None:
        self._long_operation_count += long_change
        self._short_seal_count += short_seal_change
        if self._short_seal_count:
            self._has_no_short_seal.clear()
        else:
            self._has_no_short_seal.set()


@dataclass
class _PollQueue:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    selections: list[Selection] = field(default_factory=list)  # of the polls that hold or await it
    last_selection: Selection | None = None


class PollMerger:
    """Computes one poll of a run at a time, which also answers all that have waited for it.

    However often a run is polled, it therefore takes one position in a queue.

    A poll may get the records of a concurrent poll, if those include its own. That selection is
    durable on a majority too, so every later read and the seal contain it.
    """

    def __init__(self) -> None:
        self._queues: defaultdict[Hashable, _PollQueue] = defaultdict(_PollQueue)

    @contextlib.asynccontextmanager
    async def take_turn(self, key: Hashable, selection: Selection) -> AsyncIterator[Selection]:
        """Yield a superset of `selection`: the last one yielded for `key`, or else the newest."""
        queue = self._queues[key]
        queue.selections.append(selection)
        try:
            async with queue.lock:
                queue.last_selection = next(
                    candidate
                    for candidate in (queue.last_selection, *reversed(queue.selections))
                    if candidate and _includes_selection(candidate, selection)
                )
                yield queue.last_selection
        finally:
            queue.selections.remove(selection)
            if not queue.selections:
                del self._queues[key]


def _includes_selection(outer: Selection, inner: Selection) -> bool:
    """Return whether both have the same streams, and `outer` has every batch of `inner`."""
    return len(outer.parts) == len(inner.parts) and all(
        replace(a.stream, revision=b.stream.revision) == b.stream
        and not subtract_batches(b.batches, a.batches)
        for a, b in zip(outer.parts, inner.parts, strict=True)
    )
