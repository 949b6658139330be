"""Combining concurrent calls into few requests. journal/control-plane.md has the measurements."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

from forkline.utils.concurrency import BackgroundTasks

Item = TypeVar("Item")
Outcome = TypeVar("Outcome")

# A request that takes longer, as one to a paused etcd member does, holds back no later call.
MAX_QUEUE_SECONDS = 0.02
# Concurrent calls start a few iterations of the event loop apart, one for each level of tasks.
MAX_LINGER_ITERATIONS = 10
MAX_LINGER_SECONDS = 0.0005


class CallBatcher(Generic[Item, Outcome]):
    """Sends a call almost at once if no request is in flight, and otherwise with the next request.

    A request starts after each of its calls, so a read is as recent as a separate one would be.

    Args:
        send: Returns the outcome of each item of one request. Its error is that of them all.
        split: Partitions items into requests, by their indexes.
    """

    def __init__(
        self,
        send: Callable[[Sequence[Item]], Awaitable[Sequence[Outcome]]],
        split: Callable[[Sequence[Item]], Iterable[Sequence[int]]] = lambda items: [
            range(len(items))
        ],
    ) -> None:
        self._split = split
        self._send = send
        self._queue: list[tuple[Item, asyncio.Future[Outcome]]] = []
        self._is_draining = False
        self._tasks = BackgroundTasks()

    def call(self, item: Item) -> asyncio.Future[Outcome]:
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        if not self._is_draining:
            self._is_draining = True
            self._tasks.start(self._drain_queue())
        return future

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _drain_queue(self) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + MAX_LINGER_SECONDS
        for _ in range(MAX_LINGER_ITERATIONS):
            if loop.time() < deadline:
                await asyncio.sleep(0)
        while calls := [call for call in self._queue if not call[1].cancelled()]:
            self._queue = []
            requests = [
                self._tasks.start(self._send_request([calls[index] for index in indexes]))
                for indexes in self._split([item for item, _ in calls])
            ]
            await asyncio.wait(requests, timeout=MAX_QUEUE_SECONDS)
        self._queue, self._is_draining = [], False

    async def _send_request(self, calls: list[tuple[Item, asyncio.Future[Outcome]]]) -> None:
        try:
            outcomes = await self._send([item for item, _ in calls])
            for (_, future), outcome in zip(calls, outcomes, strict=True):
                if not future.done():
                    future.set_result(outcome)
        except Exception as error:
            for _, future in calls:
                if not future.done():
                    future.set_exception(error)
