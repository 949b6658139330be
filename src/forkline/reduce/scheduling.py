"""The order in which a reducer computes. It affects latency and memory, and never a result."""

import asyncio
import contextlib
import functools
import math
import os
import threading
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, ParamSpec, TypeVar

from forkline.errors import OverloadedError
from forkline.pooling.pool import QuerySource, run_rounds
from forkline.pooling.queries.evidence_queries import Query, Rounds
from forkline.rpc.waiting_callers import IS_CALLER_WAITING, require_waiting_caller

P = ParamSpec("P")
T = TypeVar("T")
Purpose = Literal[
    "poll",
    "seal",
    "check",
    "comparison",
    "survey",
    "progress",
    "lookup",
    "tail",
    "advance",
    "standby",
]
# The cost of a reduce: milliseconds, tenths of a second, seconds to rebuild an index, or more.
CostClass = Literal["small", "indexed", "unindexed", "partitioned"]
Lane = tuple[Purpose | None, CostClass]

# Each operation in progress pins its index in memory. Every purpose and cost class has its own
# queue, so that no seal waits behind a poll, and no small run behind a large one.
MAX_CONCURRENCY: dict[Purpose, dict[CostClass, int]] = {
    "poll": {"small": 8, "indexed": 2, "unindexed": 2, "partitioned": 1},
    "seal": {"small": 8, "indexed": 4, "unindexed": 2, "partitioned": 2},
    "check": {"small": 8, "indexed": 4},  # a seal's listing of the stored record IDs
    "comparison": {"small": 4, "indexed": 2, "unindexed": 1, "partitioned": 1},
    "survey": {"small": 4, "indexed": 2, "unindexed": 1, "partitioned": 1},
    "progress": {"small": 16, "indexed": 4, "unindexed": 1, "partitioned": 1},
    "lookup": {"small": 1024},  # the size of a stream, which selects the queue of a reduce
    "tail": {"indexed": 2},
    "standby": {"indexed": 1},
    "advance": {"small": 2, "indexed": 2, "unindexed": 1, "partitioned": 1},
}
# The operations of one purpose and cost class form a *lane*. Its deadline is this long after the
# arrival of its first operation, or after the last quantum that it has run.
SLACK_SECONDS: dict[Lane, float] = {
    ("seal", "small"): -0.15,  # so that a seal ends before a waiting read gets a quantum
    ("seal", "indexed"): -0.15,
    ("check", "small"): -0.15,
    ("check", "indexed"): -0.15,
    ("comparison", "small"): -0.15,
    ("comparison", "indexed"): -0.15,
    ("survey", "small"): -0.15,
    ("survey", "indexed"): -0.15,
    ("progress", "small"): -0.15,
    ("lookup", "small"): -0.15,
    ("poll", "small"): 0.02,
    ("poll", "indexed"): 0.05,
    # These shorten a seal, so they precede the reads: indexing a run's last records, and summing.
    ("advance", "small"): -0.1,
    ("advance", "indexed"): -0.05,
    ("seal", "unindexed"): 0.05,
    ("progress", "indexed"): 0.3,
    ("tail", "indexed"): 0.0,  # an index that falls behind the reads of other runs delays its seal
    ("standby", "indexed"): 1.0,
}
DEFAULT_SLACK_SECONDS = 0.1
# The further slack of a large read, or of indexing ahead, during a large seal or gate, and that of
# a small read unless the seal or gate must first build an index.
YIELD_SECONDS, SMALL_READ_YIELD_SECONDS = 2.0, 0.5
# A queue refuses a read if this many wait in it, and they have taken or would take this long.
MIN_OVERLOAD_READ_COUNT, MIN_OVERLOAD_SECONDS = 3, 2.0
DURATION_SMOOTHING_FACTOR = 0.25  # the weight of the last operation in a queue's mean duration
QUANTUM_SECONDS = 0.02
# An operation keeps the first position in its lane until it has run this long. Sharing the lane
# equally would make every read of a backlog end as late as the last one.
MAX_TURN_SECONDS = 0.5
# A later quantum is this fraction of the wait for it, so a rebuild also ends in a busy reducer.
# All lanes share it. Otherwise each one's quantum would lengthen those of the others.
QUANTUM_WAIT_FRACTION = 0.5
MAX_QUANTUM_SECONDS = 0.2
# A shorter step continues without a choice among the jobs, unless another has been submitted.
MIN_STEP_SECONDS = 0.004
# A longer step is in a kernel or in I/O, without the interpreter lock, so no other waits for it.
MAX_STEP_SECONDS = 0.05
# Added to a thread's niceness, unless a seal, a gate or a progress count needs its work. With less
# CPU time, more reads of a large run share each reduce. Those of small runs share none. Such a
# thread can hold the interpreter lock, so it must not starve.
BACKGROUND_NICENESS, SMALL_READ_NICENESS, LARGE_READ_NICENESS = 2, 4, 12


@dataclass(eq=False)
class _Operation:
    purpose: Purpose | None  # None for a job without one, such as a round of another's reduce
    cost_class: CostClass
    stream_id: str
    running: list["_Operation"]  # all operations of the reducer
    admitted_at: float
    turn_seconds: float = 0.0  # that it has run since `queued_at`

    def __post_init__(self) -> None:
        self.queued_at = self.admitted_at  # its position in its lane
        self.lane = self.purpose, self.cost_class
        self.is_decision = self.purpose in ("seal", "check", "comparison", "survey")
        # Other work waits for these. A partitioned reduce takes too long for that, and a check
        # rarely holds the interpreter lock.
        is_large = self.cost_class in ("indexed", "unindexed") and self.purpose != "check"
        self.is_large_decision = self.is_decision and is_large

    def choose_niceness(self, *, blocks_nothing: bool | None) -> int:
        if self.is_decision or SLACK_SECONDS.get(self.lane, 0) < 0:
            return 0
        # A seal can wait for the lock of a read that extends an index, or adds much to its sums.
        if blocks_nothing is None:
            blocks_nothing = self.cost_class == "partitioned"
        if self.purpose == "poll" and blocks_nothing:
            return SMALL_READ_NICENESS if self.cost_class == "small" else LARGE_READ_NICENESS
        return LARGE_READ_NICENESS if self.purpose == "standby" else BACKGROUND_NICENESS

    def get_yield_seconds(self) -> float:
        decisions = [item.cost_class for item in self.running if item.is_large_decision]
        if self.purpose == "poll":  # it would move the same sums back to its older records
            advances = (x for x in self.running if x.lane == ("advance", "indexed"))
            decisions += (x.cost_class for x in advances if x.stream_id == self.stream_id)
        if self.is_decision or not decisions:
            return 0
        if self.cost_class == "small":
            return SMALL_READ_YIELD_SECONDS * (self.purpose == "poll" and "indexed" in decisions)
        return YIELD_SECONDS

    def get_slack_seconds(self) -> float:
        return SLACK_SECONDS.get(self.lane, DEFAULT_SLACK_SECONDS) + self.get_yield_seconds()


_OPERATION: ContextVar[_Operation] = ContextVar("operation")
POLL_ARRIVAL_TIME: ContextVar[float] = ContextVar("poll_arrival_time")  # before its first queue
# Of the method's job. Any other job of a read may hold the lock of an index.
_BLOCKS_NOTHING: ContextVar[bool | None] = ContextVar("blocks_nothing", default=None)


class _Waiter(NamedTuple):
    arrived_at: float
    is_caller_waiting: Callable[[], bool]
    timeout: asyncio.Timeout


class RefusingQueue:
    """A semaphore that can refuse callers instead of lengthening its backlog."""

    def __init__(self, max_concurrency: int) -> None:
        self._max_concurrency = max_concurrency
        self._mean_duration_seconds = 0.0
        self._semaphore = asyncio.Semaphore(max_concurrency)
        self._waiters: list[_Waiter] = []

    @contextlib.asynccontextmanager
    async def acquire_slot(self, *, may_refuse: bool) -> AsyncIterator[None]:
        if may_refuse:
            self._require_capacity()
        waiter = _Waiter(time.monotonic(), IS_CALLER_WAITING.get(), asyncio.timeout(None))
        self._waiters.append(waiter)
        try:
            async with waiter.timeout:
                await self._semaphore.acquire()
        except TimeoutError:
            raise _build_overload_error(time.monotonic() - waiter.arrived_at) from None
        finally:
            self._waiters.remove(waiter)
        started_at = time.monotonic()
        try:
            yield
        finally:
            self._semaphore.release()
            difference = time.monotonic() - started_at - self._mean_duration_seconds
            self._mean_duration_seconds += DURATION_SMOOTHING_FACTOR * difference

    def _require_capacity(self) -> None:
        """Also refuse those in a backlog that have waited too long, as when a gate has begun."""
        now = time.monotonic()
        waiters = [x for x in self._waiters if x.is_caller_waiting() and x.timeout.when() is None]
        # A poll passes several queues, whose waits would otherwise multiply.
        age_seconds = now - POLL_ARRIVAL_TIME.get(now)
        if len(waiters) > 1 and age_seconds > MIN_OVERLOAD_SECONDS:
            raise _build_overload_error(age_seconds)
        if len(waiters) < MIN_OVERLOAD_READ_COUNT:
            return
        for waiter in waiters[1:]:
            if now - waiter.arrived_at > MIN_OVERLOAD_SECONDS:
                waiter.timeout.reschedule(0)
        expected_seconds = (len(waiters) / self._max_concurrency + 1) * self._mean_duration_seconds
        expected_seconds += age_seconds
        if (seconds := max(now - waiters[0].arrived_at, expected_seconds)) > MIN_OVERLOAD_SECONDS:
            raise _build_overload_error(seconds)


def _build_overload_error(delay_seconds: float) -> OverloadedError:
    return OverloadedError(
        f"reads wait for the run's reducer for about {delay_seconds:.1f} s; retry later"
    )


class ReduceQueues:
    """Bounds the operations in progress, and reports how many are large decisions."""

    def __init__(self, set_decision_count: Callable[[int], None] = lambda _: None) -> None:
        self._set_decision_count = set_decision_count
        self._queues = {
            (purpose, cost_class): RefusingQueue(limit)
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
    operation: _Operation
    function: Callable[[], Any]
    niceness: int  # added for its thread
    future: Future[Any] = field(default_factory=Future)
    turn: threading.Semaphore | None = None  # once it has a thread; released to resume it
    resumed_at: float | None = None  # None while it waits
    used_seconds: float = 0.0
    may_hold_lock: bool = True  # of an index

    def __post_init__(self) -> None:
        self.sponsor = self.operation  # whose lane and position it has

    def run(self) -> None:
        """Release the arguments first: a thread of low priority may not get to run for a while."""
        future, self.future = self.future, Future()
        if future.set_running_or_notify_cancel():
            try:
                try:
                    result = self.function()
                finally:
                    self.function = lambda: None
            except BaseException as error:
                future.set_exception(error)
            else:
                future.set_result(result)

    def update_sponsor(self) -> None:
        """A job that may hold the lock of an index has the priority of those that need it."""
        self.sponsor = own = self.operation
        if self.may_hold_lock:
            others = [item for item in own.running if item.stream_id == own.stream_id]
            if len(others) > 1:
                self.sponsor = min(others, key=_Operation.get_slack_seconds)


@dataclass
class _LaneState:
    queued_at: float = -math.inf  # the end of its last quantum
    used_seconds: float = 0.0  # of the current one


class DeadlineExecutor(ThreadPoolExecutor):
    """Runs one job at a time: the first of the lane with the earliest deadline.

    Submit from the event loop. NumPy and the kernels release the interpreter lock hundreds of times
    in a reduce. With other runnable threads each release is a context switch, which multiplies the
    CPU time of them all. A job gives way at `pause_for_urgent_work`. Every wait ends, because
    deadlines only move forward, and no job waits for one that is blocked. See
    journal/reduce-scheduling.md.
    """

    def __init__(self, thread_count: int) -> None:
        super().__init__(thread_count)
        # Linux sets the niceness for each thread, and only a privileged one can lower it again.
        self._nice_threads = {
            niceness: ThreadPoolExecutor(thread_count, "", _lower_priority, (niceness,))
            for niceness in (BACKGROUND_NICENESS, SMALL_READ_NICENESS, LARGE_READ_NICENESS)
        }
        self._lock = threading.Lock()
        self._jobs: list[_Job] = []
        self._lanes = defaultdict[Lane, _LaneState](_LaneState)
        self._is_watching = False
        self._submitted_at = -math.inf
        self._loop = asyncio.get_running_loop()

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        operation = _OPERATION.get(None) or _Operation(None, "indexed", "", [], time.monotonic())
        niceness = operation.choose_niceness(blocks_nothing=_BLOCKS_NOTHING.get())
        job = _Job(operation, functools.partial(function, *args, **kwargs), niceness)
        future = job.future
        with self._lock:
            self._jobs.append(job)
            self._submitted_at = time.monotonic()
        if self._is_watching:
            self._start_threads(self._resume_jobs())
        else:
            self._watch_jobs()
        return future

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
            for job in jobs:
                job.update_sponsor()
            if len(jobs) < len(self._jobs):  # what yields must not take the interpreter lock either
                max_time = now + SMALL_READ_YIELD_SECONDS / 2
                jobs = [
                    job
                    for job in jobs
                    if not job.sponsor.get_yield_seconds()
                    or self._compute_deadline(job.sponsor) < max_time
                ]
            jobs.sort(key=lambda job: (job.sponsor.queued_at, job.sponsor is not job.operation))
            firsts = list({job.sponsor.lane: job for job in reversed(jobs)}.values())
            firsts.sort(key=lambda job: self._compute_deadline(job.sponsor))
            jobs = [job for job in jobs if job.operation is firsts[0].operation]
            # Long jobs of one operation, such as the two indexes of a comparison, run in pairs.
            for job in jobs[: 1 + any(job.used_seconds > QUANTUM_SECONDS for job in jobs)]:
                if job.resumed_at is None:
                    job.resumed_at = now
                    if job.turn:
                        job.turn.release()
                    else:
                        job.turn = threading.Semaphore(0)
                        new_jobs.append(job)
            return new_jobs

    def _compute_deadline(self, operation: _Operation) -> float:
        queued_at = max(self._lanes[operation.lane].queued_at, operation.admitted_at)
        return queued_at + operation.get_slack_seconds()

    def _suspend_job(self, job: _Job) -> None:
        """Charge its lane and its operation for its last step. The caller holds `_lock`."""
        now, operation, lane = time.monotonic(), job.sponsor, self._lanes[job.sponsor.lane]
        step_seconds, job.resumed_at = now - (job.resumed_at or now), None
        job.used_seconds += step_seconds
        operation.turn_seconds += step_seconds
        if operation.turn_seconds > MAX_TURN_SECONDS:
            operation.queued_at, operation.turn_seconds = now, 0.0
        lane.used_seconds += step_seconds
        if lane.used_seconds >= QUANTUM_SECONDS:
            waited_seconds = now - max(lane.queued_at, operation.admitted_at) - lane.used_seconds
            extended_seconds = min(QUANTUM_WAIT_FRACTION * waited_seconds, MAX_QUANTUM_SECONDS)
            other_count = max(1, len({item.sponsor.lane for item in self._jobs}) - 1)
            if operation.get_yield_seconds() or lane.used_seconds * other_count >= extended_seconds:
                lane.queued_at, lane.used_seconds = now, 0.0

    def _start_threads(self, jobs: list[_Job]) -> None:
        """Run each job on a thread of its niceness.

        A new thread inherits its creator's niceness, so a low-priority thread leaves this to the
        event loop.
        """
        with contextlib.suppress(RuntimeError):  # the process is stopping
            if jobs and hasattr(_THREAD_STATE, "has_low_priority"):
                self._loop.call_soon_threadsafe(self._start_threads, jobs)
                return
            for job in jobs:
                submit = self._nice_threads[job.niceness].submit if job.niceness else super().submit
                submit(self._run_jobs, job)

    def _run_jobs(self, job: _Job) -> None:
        """Run `job`, and then further ones for as long as the turn needs no other thread."""
        while True:
            _THREAD_STATE.pause = functools.partial(self._pause_job, job)
            job.run()
            _THREAD_STATE.pause = None
            with self._lock:
                self._suspend_job(job)
                self._jobs.remove(job)
            jobs = self._resume_jobs()
            if not jobs or jobs[0].niceness != job.niceness:
                return self._start_threads(jobs)
            job = jobs[0]
            self._start_threads(jobs[1:])

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        super().shutdown(wait, cancel_futures=cancel_futures)
        for executor in self._nice_threads.values():
            executor.shutdown(wait, cancel_futures=cancel_futures)

    def _pause_job(self, job: _Job, may_hold_lock: bool) -> None:
        assert job.turn
        job.may_hold_lock = may_hold_lock
        if (job.resumed_at or 0) > max(self._submitted_at, time.monotonic() - MIN_STEP_SECONDS):
            return
        with self._lock:
            self._suspend_job(job)
        self._start_threads(self._resume_jobs())
        job.turn.acquire()


_THREAD_STATE = threading.local()


def _lower_priority(niceness: int) -> None:
    os.nice(niceness)
    _THREAD_STATE.has_low_priority = True


def pause_for_urgent_work(*, may_hold_lock: bool = True) -> None:
    """Block a thread of a `DeadlineExecutor` while another has an earlier deadline."""
    if pause := getattr(_THREAD_STATE, "pause", None):
        pause(may_hold_lock)


def iterate_with_pauses(items: Iterable[T]) -> Iterator[T]:
    """Yield `items` with a `pause_for_urgent_work` before each."""
    for item in items:
        pause_for_urgent_work()
        yield item


@dataclass
class _PausingSource:
    source: QuerySource

    def answer_query(self, query: Query) -> Any:
        pause_for_urgent_work(may_hold_lock=False)
        return self.source.answer_query(query)


async def run_method_in_thread(
    rounds: Rounds[T], source: QuerySource, *, has_long_locks: bool = False
) -> T:
    """Answer the queries of `rounds` in one thread, with pauses. It must need no index's lock.

    With `has_long_locks`, a query may lock sums for long, so a read's thread keeps its priority.
    """
    token = _BLOCKS_NOTHING.set(not has_long_locks)
    try:
        return await asyncio.to_thread(run_rounds, add_pauses(rounds), [_PausingSource(source)])
    finally:
        _BLOCKS_NOTHING.reset(token)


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
