"""The order in which a reducer computes. It affects latency and memory, and never a result."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Hashable
from contextvars import ContextVar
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
# An operation pauses for at most this multiple of its running time, and this long at a time.
MAX_PAUSE_RATIO = 2
MAX_PAUSE_SECONDS = 0.2
PAUSE_CHECK_INTERVAL_SECONDS = 0.002


@dataclass(eq=False)
class _Operation:
    purpose: Purpose
    cost_class: CostClass
    stream_id: str
    running: list["_Operation"]  # all operations of the reducer
    resumed_at: float
    pause_credit_seconds: float

    @property
    def is_long(self) -> bool:
        return self.cost_class in ("unindexed", "partitioned")

    def is_preempted(self) -> bool:
        """Short seals go before all else, and small polls before all but seals."""
        if self.purpose == "seal":
            urgent = [o for o in self.running if self.is_long and o.purpose == "seal"]
        else:
            urgent = [
                other
                for other in self.running
                if other.purpose == "seal" or other.cost_class == "small" != self.cost_class
            ]
        stream_ids = {other.stream_id for other in urgent if not other.is_long}
        # A long operation may hold the index lock for which one on the same run waits.
        return bool(stream_ids) and not (self.is_long and self.stream_id in stream_ids)


_OPERATION: ContextVar[_Operation] = ContextVar("operation")


class ReduceQueues:
    """Bounds the operations in progress, and tells their threads when to pause for others."""

    def __init__(self) -> None:
        self._queues = {
            (purpose, cost_class): asyncio.Semaphore(limit)
            for purpose, limits in MAX_CONCURRENCY.items()
            for cost_class, limit in limits.items()
        }
        self._running: list[_Operation] = []

    @property
    def is_idle(self) -> bool:
        """Whether no long operation is in progress, and no queue is full."""
        has_full_queue = any(queue.locked() for queue in self._queues.values())
        return not (has_full_queue or any(operation.is_long for operation in self._running))

    @contextlib.asynccontextmanager
    async def admit(
        self, purpose: Purpose, cost_class: CostClass, stream_id: str
    ) -> AsyncIterator[None]:
        async with self._queues[purpose, cost_class]:
            operation = _Operation(
                purpose, cost_class, stream_id, self._running, time.monotonic(), MAX_PAUSE_SECONDS
            )
            self._running.append(operation)
            token = _OPERATION.set(operation)
            try:
                yield
            finally:
                self._running.remove(operation)
                _OPERATION.reset(token)


def pause_for_urgent_work(*, holds_index: bool = False) -> None:
    """Block the thread of an admitted operation while more urgent ones are in progress.

    Threads share one interpreter lock, so a lower thread priority would delay the others too.
    With `holds_index`, only a long operation pauses.
    """
    operation = _OPERATION.get(None)
    if operation is None or (holds_index and not operation.is_long):
        return
    now = time.monotonic()
    earned_seconds = MAX_PAUSE_RATIO * (now - operation.resumed_at)
    deadline = now + min(operation.pause_credit_seconds + earned_seconds, MAX_PAUSE_SECONDS)
    while operation.is_preempted() and time.monotonic() < deadline:
        time.sleep(PAUSE_CHECK_INTERVAL_SECONDS)
    operation.resumed_at = time.monotonic()
    operation.pause_credit_seconds = deadline - operation.resumed_at


def add_pauses(rounds: Rounds[T]) -> Rounds[T]:
    """Return `rounds` with a `pause_for_urgent_work` before and after each step of the method."""
    answers = None
    while True:
        pause_for_urgent_work()
        try:
            queries = next(rounds) if answers is None else rounds.send(answers)
        except StopIteration as stop:
            value: T = stop.value
            return value
        pause_for_urgent_work()
        answers = yield queries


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
