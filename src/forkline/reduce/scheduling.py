"""The order in which a reducer computes. It affects latency and memory, and never a result."""

import asyncio
import contextlib
import functools
import os
import threading
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Hashable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Literal, ParamSpec, TypeVar

from msgspec.structs import replace

from forkline.batch_sets import subtract_batches
from forkline.errors import OverloadedError
from forkline.pooling.queries import Rounds
from forkline.replication.reducers import Selection
from forkline.rpc.waiting_callers import IS_CALLER_WAITING, SharedCallers, require_waiting_caller

P = ParamSpec("P")
T = TypeVar("T")
Purpose = Literal["poll", "seal", "comparison", "survey", "progress", "tail"]
# The cost of a reduce: milliseconds, tenths of a second, seconds to rebuild an index, or more.
CostClass = Literal["small", "indexed", "unindexed", "partitioned"]

# Each operation in progress pins its index in memory. Every purpose and cost class has its own
# queue, so that no seal waits behind a poll, and no small run behind a large one.
MAX_CONCURRENCY: dict[Purpose, dict[CostClass, int]] = {
    "poll": {"small": 8, "indexed": 4, "unindexed": 2, "partitioned": 1},
    "seal": {"small": 8, "indexed": 4, "unindexed": 2, "partitioned": 2},
    "comparison": {"small": 4, "indexed": 2, "unindexed": 1, "partitioned": 1},
    "survey": {"small": 4, "indexed": 2, "unindexed": 1, "partitioned": 1},
    "progress": {"small": 16, "indexed": 4, "unindexed": 1, "partitioned": 1},
    "tail": {"indexed": 2},
}
# A job's deadline is this long after its arrival, and again after each quantum that it has run.
SLACK_SECONDS: dict[tuple[Purpose, CostClass], float] = {
    ("seal", "small"): -0.15,  # so that a seal ends before a waiting read gets a quantum
    ("seal", "indexed"): -0.15,
    ("comparison", "small"): -0.15,
    ("comparison", "indexed"): -0.15,
    ("survey", "small"): -0.15,
    ("survey", "indexed"): -0.15,
    ("progress", "small"): -0.15,  # it takes about a millisecond
    ("poll", "small"): 0.02,
    ("poll", "indexed"): 0.05,
    ("seal", "unindexed"): 0.05,
    ("progress", "indexed"): 0.3,
    ("tail", "indexed"): 0.3,
}
DEFAULT_SLACK_SECONDS = 0.1
# The further slack of a large read, or of indexing ahead, during a large seal or gate.
YIELD_SECONDS = 2.0
# A queue refuses reads while this many wait in it, and the first of them has waited this long.
MIN_OVERLOAD_READ_COUNT, MIN_OVERLOAD_SECONDS = 8, 2.0
QUANTUM_SECONDS = 0.02
# A later quantum is this fraction of the wait for it, so a rebuild also ends in a busy reducer.
# All long operations share it. Otherwise each one's quantum would lengthen those of the others.
QUANTUM_WAIT_FRACTION = 0.5
MAX_QUANTUM_SECONDS = 0.2
# A longer step is in a kernel or in I/O, without the interpreter lock, so no other waits for it.
MAX_STEP_SECONDS = 0.05
# Added for the threads that compute reads of large runs: with less CPU time, more reads share each
# reduce. Such a thread can hold the interpreter lock, so it must not starve.
READ_NICENESS = 4


@dataclass(eq=False)
class _Operation:
    purpose: Purpose
    cost_class: CostClass
    stream_id: str
    running: list["_Operation"]  # all operations of the reducer
    admitted_at: float

    @property
    def is_long(self) -> bool:
        return self.cost_class in ("unindexed", "partitioned")

    @property
    def is_decision(self) -> bool:
        """Whether a seal or a gate waits for it."""
        return self.purpose in ("seal", "comparison", "survey")

    @property
    def is_large_decision(self) -> bool:
        """A partitioned one takes too long for other work to wait."""
        return self.is_decision and self.cost_class in ("indexed", "unindexed")

    def get_slack_seconds(self, *, may_hold_lock: bool) -> float:
        """With `may_hold_lock`, return the least slack on its stream: others need the index too."""
        if may_hold_lock:
            items = (item for item in (self, *self.running) if item.stream_id == self.stream_id)
            return min(item.get_slack_seconds(may_hold_lock=False) for item in items)
        must_yield = not (self.is_decision or self.cost_class == "small") and any(
            item.is_large_decision for item in self.running
        )
        slack_seconds = SLACK_SECONDS.get((self.purpose, self.cost_class), DEFAULT_SLACK_SECONDS)
        return slack_seconds + must_yield * YIELD_SECONDS


_OPERATION: ContextVar[_Operation] = ContextVar("operation")


class _Queue:
    """A semaphore that can refuse a caller instead of lengthening its backlog."""

    def __init__(self, max_concurrency: int) -> None:
        self._semaphore = asyncio.Semaphore(max_concurrency)
        self._waiters: list[tuple[float, Callable[[], bool]]] = []  # with their arrival times

    @contextlib.asynccontextmanager
    async def acquire_slot(self, *, may_refuse: bool) -> AsyncIterator[None]:
        if may_refuse:
            self._require_capacity()
        self._waiters.append(waiter := (time.monotonic(), IS_CALLER_WAITING.get()))
        try:
            await self._semaphore.acquire()
        finally:
            self._waiters.remove(waiter)
        try:
            yield
        finally:
            self._semaphore.release()

    def _require_capacity(self) -> None:
        now = time.monotonic()
        delays = [now - arrived_at for arrived_at, is_waiting in self._waiters if is_waiting()]
        if len(delays) >= MIN_OVERLOAD_READ_COUNT and delays[0] > MIN_OVERLOAD_SECONDS:
            raise OverloadedError(
                f"{len(delays)} reads have waited for the run's reducer for up to "
                f"{delays[0]:.1f} s; retry later"
            )


class ReduceQueues:
    """Bounds the operations in progress, and reports how many are large decisions."""

    def __init__(self, set_decision_count: Callable[[int], None] = lambda _: None) -> None:
        self._set_decision_count = set_decision_count
        self._queues = {
            (purpose, cost_class): _Queue(limit)
            for purpose, limits in MAX_CONCURRENCY.items()
            for cost_class, limit in limits.items()
        }
        self._running: list[_Operation] = []

    @contextlib.asynccontextmanager
    async def admit(
        self, purpose: Purpose, cost_class: CostClass, stream_id: str
    ) -> AsyncIterator[None]:
        async with self._queues[purpose, cost_class].acquire_slot(may_refuse=purpose == "poll"):
            if purpose != "progress":  # a count continues for the next call
                require_waiting_caller()
            operation = _Operation(purpose, cost_class, stream_id, self._running, time.monotonic())
            self._running.append(operation)
            self._report_decisions()
            token = _OPERATION.set(operation)
            try:
                yield
            finally:
                self._running.remove(operation)
                self._report_decisions()
                _OPERATION.reset(token)

    def _report_decisions(self) -> None:
        self._set_decision_count(sum(item.is_large_decision for item in self._running))


@dataclass(eq=False)
class _Job:
    operation: _Operation | None
    function: Callable[[], Any]
    future: Future[Any] = field(default_factory=Future)
    turn: threading.Semaphore | None = None  # once it has a thread; released to resume it
    resumed_at: float | None = None  # None while it waits
    queued_at: float = field(default_factory=lambda: time.monotonic())  # for its current quantum
    quantum_count: int = 0  # that it has used up
    used_seconds: float = 0.0  # of the current quantum
    may_hold_lock: bool = True  # of an index

    @property
    def is_large_read(self) -> bool:
        item = self.operation
        return item is not None and item.purpose == "poll" and item.cost_class != "small"

    def suspend(self, long_operation_count: int) -> None:
        now = time.monotonic()
        self.used_seconds += now - (self.resumed_at or now)
        self.resumed_at = None
        waited_seconds = now - self.queued_at - self.used_seconds if self.quantum_count else 0
        extended_seconds = min(QUANTUM_WAIT_FRACTION * waited_seconds, MAX_QUANTUM_SECONDS)
        if self.used_seconds >= max(QUANTUM_SECONDS, extended_seconds / long_operation_count):
            self.queued_at, self.used_seconds = now, 0.0
            self.quantum_count += 1

    def compute_deadline(self) -> float:
        if (operation := self.operation) is None:  # such as a round of another reducer's reduce
            return self.queued_at + DEFAULT_SLACK_SECONDS
        # The few jobs of a short operation keep its position in the queue.
        is_renewed = self.quantum_count or operation.is_long
        queued_at = self.queued_at if is_renewed else operation.admitted_at
        return queued_at + operation.get_slack_seconds(may_hold_lock=self.may_hold_lock)


class DeadlineExecutor(ThreadPoolExecutor):
    """Runs one job at a time: the one with the earliest deadline. Submit from the event loop.

    NumPy and the kernels release the interpreter lock hundreds of times in a reduce. With other
    runnable threads each release is a context switch, which multiplies the CPU time of them all.
    A job gives way at `pause_for_urgent_work`. Every wait ends, because deadlines only move
    forward, and no job waits for one that is blocked. See journal/reduce-scheduling.md.
    """

    def __init__(self, thread_count: int) -> None:
        super().__init__(thread_count)
        # Linux sets the niceness for each thread, and only a privileged one can lower it again.
        self._read_threads = ThreadPoolExecutor(thread_count, "", os.nice, (READ_NICENESS,))
        self._lock = threading.Lock()
        self._jobs: list[_Job] = []
        self._is_watching = False

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        job = _Job(_OPERATION.get(None), functools.partial(function, *args, **kwargs))
        with self._lock:
            self._jobs.append(job)
        if self._is_watching:
            self._start_threads(self._resume_jobs())
        else:
            self._watch_jobs()
        return job.future

    def _watch_jobs(self) -> None:
        """Replace blocked jobs. One timer does so, because each waking thread delays the others."""
        self._is_watching = bool(self._jobs)
        if self._is_watching:
            asyncio.get_running_loop().call_later(MAX_STEP_SECONDS / 2, self._watch_jobs)
            self._start_threads(self._resume_jobs())

    def _resume_jobs(self) -> list[_Job]:
        """Give the first jobs their turn, and return those of them that need a thread."""
        with self._lock:
            now, new_jobs = time.monotonic(), []
            # Each running operation lengthens the steps of the others. With a fixed limit, a node
            # that lacks CPU time would start ever more of them.
            running_count = len({job.operation for job in self._jobs if job.resumed_at})
            min_time = now - MAX_STEP_SECONDS * max(1, running_count) ** 2
            jobs = [job for job in self._jobs if (job.resumed_at or now) > min_time]
            if len(jobs) < len(self._jobs):  # what yields must not take the interpreter lock either
                jobs = [job for job in jobs if job.compute_deadline() < now + YIELD_SECONDS / 2]
            jobs.sort(key=_Job.compute_deadline)
            jobs = [job for job in jobs if job.operation is jobs[0].operation]
            # Long jobs of one operation, such as the two indexes of a comparison, run in pairs.
            for job in jobs[: 1 + any(job.quantum_count for job in jobs)]:
                if job.resumed_at is None:
                    job.resumed_at = now
                    if job.turn:
                        job.turn.release()
                    else:
                        job.turn = threading.Semaphore(0)
                        new_jobs.append(job)
            return new_jobs

    def _start_threads(self, jobs: list[_Job]) -> None:
        with contextlib.suppress(RuntimeError):  # the process is stopping
            for job in jobs:
                submit = self._read_threads.submit if job.is_large_read else super().submit
                submit(self._run_jobs, job)

    def _run_jobs(self, job: _Job) -> None:
        """Run `job`, and then further ones for as long as the turn needs no other thread."""
        while True:
            _THREAD_STATE.pause = functools.partial(self._pause_job, job)
            if job.future.set_running_or_notify_cancel():
                try:
                    job.future.set_result(job.function())
                except BaseException as error:
                    job.future.set_exception(error)
            _THREAD_STATE.pause = None  # it holds the job's arguments and result
            with self._lock:
                self._jobs.remove(job)
            jobs = self._resume_jobs()
            if not jobs or jobs[0].is_large_read != job.is_large_read:
                return self._start_threads(jobs)
            job = jobs[0]
            self._start_threads(jobs[1:])

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        super().shutdown(wait, cancel_futures=cancel_futures)
        self._read_threads.shutdown(wait, cancel_futures=cancel_futures)

    def _pause_job(self, job: _Job, may_hold_lock: bool) -> None:
        assert job.turn
        job.may_hold_lock = may_hold_lock
        with self._lock:
            operations = {item.operation for item in self._jobs if item.quantum_count}
            job.suspend(max(1, len(operations)))
        self._start_threads(self._resume_jobs())
        job.turn.acquire()


_THREAD_STATE = threading.local()


def pause_for_urgent_work(*, may_hold_lock: bool = True) -> None:
    """Block a thread of a `DeadlineExecutor` while another has an earlier deadline."""
    if pause := getattr(_THREAD_STATE, "pause", None):
        pause(may_hold_lock)


def iterate_with_pauses(items: Iterable[T]) -> Iterator[T]:
    """Yield `items` with a `pause_for_urgent_work` before each."""
    for item in items:
        pause_for_urgent_work()
        yield item


def add_pauses(rounds: Rounds[T]) -> Rounds[T]:
    """Return `rounds` with a `pause_for_urgent_work` before and after each step of the method."""
    answers = None
    while True:
        pause_for_urgent_work(may_hold_lock=False)
        try:
            queries = next(rounds) if answers is None else rounds.send(answers)
        except StopIteration as stop:
            value: T = stop.value
            return value
        pause_for_urgent_work(may_hold_lock=False)
        answers = yield queries


@dataclass
class _Polls:
    """The polls of one run, or those among them that ask for the same document."""

    queue: _Queue = field(default_factory=lambda: _Queue(1))
    selections: list[Selection] = field(default_factory=list)  # of the polls that hold or await it
    last_selection: Selection | None = None
    callers: SharedCallers = field(default_factory=SharedCallers)


class PollMerger:
    """Computes one poll of a run at a time, on as few different record sets as possible.

    A poll may get the records of a concurrent poll, if those include its own. That selection is
    durable on a majority too, so every later read and the seal contain it. Polls for the same
    document then share one reduce, and the others share what it has cached in its `IndexedSet`.
    However often a run is polled, it takes one position in a queue.
    """

    def __init__(self) -> None:
        self._polls: defaultdict[Hashable, _Polls] = defaultdict(_Polls)

    def has_polls(self, stream_id: str) -> bool:
        return stream_id in self._polls

    @contextlib.asynccontextmanager
    async def acquire_slot(self, key: Hashable, selection: Selection) -> AsyncIterator[Selection]:
        """Yield a superset of `selection`, for the document that `key` names.

        It is the last one of that document, or else the last one of the run, or else the newest.
        """
        stream_id = selection.stream.stream_id
        with (
            self._join_polls(stream_id, selection) as run,
            self._join_polls((stream_id, key), selection) as document,
            document.callers.add_current_caller(),
        ):
            async with contextlib.AsyncExitStack() as stack:
                await stack.enter_async_context(document.queue.acquire_slot(may_refuse=False))
                require_waiting_caller()
                stack.enter_context(document.callers.replace_current_caller())
                superset = document.last_selection
                if not (superset and _includes_selection(superset, selection)):
                    await stack.enter_async_context(run.queue.acquire_slot(may_refuse=True))
                    superset = document.last_selection = run.last_selection = next(
                        candidate
                        for candidate in (run.last_selection, *reversed(run.selections))
                        if candidate and _includes_selection(candidate, selection)
                    )
                yield superset

    @contextlib.contextmanager
    def _join_polls(self, key: Hashable, selection: Selection) -> Iterator[_Polls]:
        polls = self._polls[key]
        polls.selections.append(selection)
        try:
            yield polls
        finally:
            polls.selections.remove(selection)
            if not polls.selections:
                del self._polls[key]


def _includes_selection(outer: Selection, inner: Selection) -> bool:
    """Return whether both have the same streams, and `outer` has every batch of `inner`."""
    return len(outer.parts) == len(inner.parts) and all(
        replace(a.stream, revision=b.stream.revision) == b.stream
        and not subtract_batches(b.batches, a.batches)
        for a, b in zip(outer.parts, inner.parts, strict=True)
    )
