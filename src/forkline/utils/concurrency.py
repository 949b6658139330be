"""Deadlines, retries and shared work on asyncio. Time comes only from the event loop."""

import asyncio
import logging
import math
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Hashable,
    Iterable,
    Iterator,
)
from contextlib import asynccontextmanager
from typing import Any, Generic, NoReturn, Self, TypeVar

from forkline.errors import ForklineError, UnavailableError

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

logger = logging.getLogger(__name__)

RETRY_DELAY_SECONDS = 0.05
MAX_RETRY_DELAY_SECONDS = 0.5


@asynccontextmanager
async def limit_duration(timeout_seconds: float, operation: str) -> AsyncIterator[None]:
    """Raise `UnavailableError` if the block takes longer than `timeout_seconds`."""
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except TimeoutError:
        raise UnavailableError(f"{operation} timed out after {timeout_seconds:.3g} s") from None


async def retry_while_unavailable(
    attempt: Callable[[], Awaitable[T]],
    retry_seconds: float,
    *,
    timeout_seconds: float,
    final_errors: tuple[type[UnavailableError], ...] = (),
) -> T:
    """Repeat `attempt` for `retry_seconds`; a running attempt may last `timeout_seconds`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + retry_seconds
    delay_seconds = RETRY_DELAY_SECONDS
    async with limit_duration(timeout_seconds, "the request"):
        while True:
            try:
                return await attempt()
            except UnavailableError as error:
                if isinstance(error, final_errors) or loop.time() + delay_seconds >= deadline:
                    raise
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)


async def retry_until_available(attempt: Callable[[], Awaitable[T]]) -> T:
    """Repeat `attempt`, without a deadline, for as long as it raises `UnavailableError`."""
    return await retry_while_unavailable(attempt, math.inf, timeout_seconds=math.inf)


async def repeat_forever(
    step: Callable[[], Awaitable[object]], interval_seconds: float
) -> NoReturn:
    """Run `step` periodically. A `ForklineError` is transient; any other error propagates."""
    while True:
        try:
            await step()
        except ForklineError as error:
            logger.info("%s failed and will be retried: %s", step.__name__, error)
        await asyncio.sleep(interval_seconds)


async def wait_unless_stopped(operation: Awaitable[T], stop: asyncio.Event) -> T | None:
    """Return the result of `operation`, or cancel it and return None once `stop` is set."""
    task = asyncio.ensure_future(operation)
    stop_task = asyncio.create_task(stop.wait())
    stop_task.add_done_callback(lambda _: task.cancel())
    await asyncio.wait([task])
    stop_task.cancel()
    return None if task.cancelled() else task.result()


def discard_outcome(future: "asyncio.Future[Any]") -> None:
    """A done callback for a future that may have no waiter left when it fails."""
    if not future.cancelled():
        future.exception()


class BackgroundTasks(set["asyncio.Task[Any]"]):
    """The unfinished tasks that `start` has created. The event loop holds only weak references."""

    def start(self, coroutine: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        task = asyncio.get_running_loop().create_task(coroutine)
        self.add(task)
        task.add_done_callback(self.discard)
        return task

    async def cancel_all(self) -> None:
        """Cancel the tasks, and wait until they have ended."""
        for task in self:
            task.cancel()
        await asyncio.gather(*self, return_exceptions=True)


class Coalescer(Generic[K, T]):
    """Shares one call of `compute` among callers that all arrived before it started.

    A caller never joins a running call, which may have read state older than the caller.
    At most `max_concurrency` calls run for each key.
    """

    def __init__(self, compute: Callable[[K], Awaitable[T]], max_concurrency: int = 1) -> None:
        self._compute = compute
        self._max_concurrency = max_concurrency
        self._queued: dict[K, asyncio.Task[T]] = {}
        self._running: dict[K, list[asyncio.Task[T]]] = {}

    async def get(self, key: K) -> T:
        if key not in self._queued:
            self._queued[key] = asyncio.create_task(self._run_task(key))
            self._queued[key].add_done_callback(discard_outcome)
        return await asyncio.shield(self._queued[key])

    async def _run_task(self, key: K) -> T:
        if len(self._running.get(key, ())) >= self._max_concurrency:
            await asyncio.wait(self._running[key], return_when=asyncio.FIRST_COMPLETED)
        running = self._running.setdefault(key, [])
        running.append(task := self._queued.pop(key))
        try:
            return await self._compute(key)
        finally:
            running.remove(task)
            if not running:
                del self._running[key]


class HedgedCalls(dict["asyncio.Future[T]", K]):
    """The attempts in progress of one request, with their targets. The exit cancels them.

    The caller decides when to start a further attempt, and which errors end the request.
    """

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for call in self:
            call.cancel()
        if self:
            await asyncio.gather(*self, return_exceptions=True)

    async def iterate_finished(
        self, timeout_seconds: float | None
    ) -> Iterator[tuple["asyncio.Future[T]", K]]:
        """Wait for an attempt to finish. Then yield and remove the finished ones, oldest first."""
        await asyncio.wait(self, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
        return ((call, self.pop(call)) for call in [call for call in self if call.done()])


class Jobs(Generic[K]):
    """Background tasks of a `TaskGroup`, at most one for each key.

    A `ForklineError` ends only its job, which the owner starts again later.
    """

    def __init__(self, group: asyncio.TaskGroup) -> None:
        self._group = group
        self._keys: set[K] = set()

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, key: K) -> bool:
        return key in self._keys

    def start(self, key: K, job: Callable[[], Coroutine[Any, Any, object]]) -> None:
        """Raises `UnavailableError` if the group has ended: a peer's request can outlive it."""
        if key in self._keys:
            return
        coroutine = self._run_task(key, job)
        try:
            self._group.create_task(coroutine)
        except RuntimeError:
            coroutine.close()
            raise UnavailableError("the process is stopping") from None
        self._keys.add(key)

    async def _run_task(self, key: K, job: Callable[[], Awaitable[object]]) -> None:
        try:
            await job()
        except ForklineError as error:
            logger.info("job %r failed and will be retried: %s", key, error)
        finally:
            self._keys.remove(key)


async def run_concurrently(steps: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Run `steps`. The first error cancels the others and is raised without an exception group."""
    try:
        async with asyncio.TaskGroup() as tasks:
            for step in steps:
                tasks.create_task(step)
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def prefetch_items(items: AsyncIterator[T]) -> AsyncIterator[T]:
    """Yield `items`, which must not be None. The next one is produced while the caller works."""
    task = asyncio.ensure_future(anext(items, None))
    try:
        while (item := await task) is not None:
            task = asyncio.ensure_future(anext(items, None))
            task.add_done_callback(discard_outcome)
            yield item
    finally:
        task.cancel()
