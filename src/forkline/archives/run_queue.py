"""A queue of the runs that need one kind of background work, with the time of each next attempt."""

import asyncio
import heapq
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

import msgspec

from forkline.errors import ForklineError, ObjectStoreError

MIN_RETRY_SECONDS = 1.0
MAX_RETRY_SECONDS = 60.0

logger = logging.getLogger(__name__)


class _QueuedRun(msgspec.Struct, gc=False):
    version: int
    due_at: float  # event loop time
    retry_seconds: float = 0.0


class RunQueue:
    """Runs by the time of their next attempt, and the workers that process them.

    Each kind of work has its own queue, so that a failing object store delays no archive.

    Invariants: at most one worker has a run, and a run stays queued until an attempt that began
    after its last `add_run` has succeeded.
    """

    def __init__(self) -> None:
        self.errors: dict[str, str] = {}  # by run ID: how the object store failed the last attempt
        self._loop = asyncio.get_running_loop()
        self._runs: dict[str, _QueuedRun] = {}
        self._heap: list[tuple[float, str]] = []  # `due_at` and run ID, including outdated pairs
        self._running_ids: set[str] = set()
        self._has_changed = asyncio.Event()

    def __len__(self) -> int:
        return len(self._runs)

    def __contains__(self, run_id: str) -> bool:
        return run_id in self._runs

    def is_retry(self, run_id: str) -> bool:
        return self._runs[run_id].retry_seconds > 0

    def get_version(self, run_id: str) -> int:
        """Return the highest version with which a queued run was added, or else -1."""
        return self._runs[run_id].version if run_id in self._runs else -1

    def add_run(self, run_id: str, version: int = 0, delay_seconds: float = 0.0) -> None:
        due_at = self._loop.time() + delay_seconds
        if queued := self._runs.get(run_id):
            version, due_at = max(version, queued.version), min(due_at, queued.due_at)
        self._runs[run_id] = _QueuedRun(version, due_at)
        self._schedule_run(run_id)

    async def run_worker(self, process_run: Callable[[str], Awaitable[None]]) -> NoReturn:
        while True:
            run_id = await self._take_due_run()
            queued = self._runs[run_id]
            try:
                await process_run(run_id)
            except ForklineError as error:
                self._record_error(run_id, error)
                retry_seconds = max(2 * queued.retry_seconds, MIN_RETRY_SECONDS)
                queued.retry_seconds = min(retry_seconds, MAX_RETRY_SECONDS)
                queued.due_at = self._loop.time() + queued.retry_seconds
            else:
                self.errors.pop(run_id, None)
                if self._runs[run_id] is queued:
                    del self._runs[run_id]
            self._running_ids.remove(run_id)
            if run_id in self._runs:
                self._schedule_run(run_id)

    def _record_error(self, run_id: str, error: ForklineError) -> None:
        is_first = isinstance(error, ObjectStoreError) and not self.errors
        level = logging.WARNING if is_first else logging.DEBUG
        logger.log(level, "the archives of run %s await a step: %s", run_id, error)
        if isinstance(error, ObjectStoreError):
            self.errors[run_id] = str(error)
        else:
            self.errors.pop(run_id, None)

    def _schedule_run(self, run_id: str) -> None:
        heapq.heappush(self._heap, (self._runs[run_id].due_at, run_id))
        self._has_changed.set()

    async def _take_due_run(self) -> str:
        while True:
            while self._heap and self._heap[0][0] <= self._loop.time():
                due_at, run_id = heapq.heappop(self._heap)
                queued = self._runs.get(run_id)
                if queued and queued.due_at == due_at and run_id not in self._running_ids:
                    self._running_ids.add(run_id)
                    return run_id
            self._has_changed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout_at(self._heap[0][0] if self._heap else None):
                    await self._has_changed.wait()
