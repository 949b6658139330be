"""Parsing of large submissions, in steps between which other requests run."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

from forkline.errors import OverloadedError
from forkline.records.ingest import iterate_body
from forkline.records.slow_calls import SlowCall

# Less than the budgets for large and for decompressed bodies, so that other runs keep a share.
QUEUED_FRACTION_PER_RUN = 5 / 8


class BodyParser:
    """Parses one body of each run at a time. Runs take turns for each slice and each subprocess.

    Stored records can be several times as large as the JSON that the buffer budget counts, so
    those of unfinished bodies have their own budget of `budget_bytes`. Past it, one body continues
    and the others wait, so the excess is at most the `MAX_BODY_SIZE` of one body's records.
    """

    def __init__(self, budget_bytes: int) -> None:
        self._budget_bytes = budget_bytes
        self._max_queued_bytes = int(budget_bytes * QUEUED_FRACTION_PER_RUN)
        self._run_locks: dict[str, asyncio.Lock] = {}
        self._queued_sizes: Counter[str] = Counter()
        self._slice_lock = asyncio.Lock()  # bounds the work in one iteration of the event loop
        self._subprocess_lock = asyncio.Lock()
        self._parsed_size = 0  # of the records of unfinished bodies

    async def iterate_slices(self, run_id: str, body: bytes) -> AsyncIterator[list[bytes]]:
        """Yield the stored records of `body`. The caller keeps them, and consumes every slice."""
        async with self.lock_run(run_id, len(body)):
            steps, size = iterate_body(body), 0
            try:
                while True:
                    async with self._slice_lock:
                        while True:  # Past the budget, this body keeps the lock.
                            await asyncio.sleep(0)
                            if (step := next(steps, None)) is None:
                                return
                            if isinstance(step, SlowCall):
                                # No other run may wait for this body's subprocesses.
                                self._check_parsed_size()
                                break
                            slice_size = sum(map(len, step))
                            size += slice_size
                            self._parsed_size += slice_size
                            yield step
                            if self._parsed_size <= self._budget_bytes:
                                break
                    if isinstance(step, SlowCall):
                        async with self._subprocess_lock:
                            await asyncio.to_thread(step.run_in_subprocess)
            finally:
                self._parsed_size -= size

    def _check_parsed_size(self) -> None:
        if self._parsed_size > self._budget_bytes:
            raise OverloadedError(f"parsed records exceed the budget of {self._budget_bytes} bytes")

    @contextlib.asynccontextmanager
    async def lock_run(self, run_id: str, body_size: int) -> AsyncIterator[None]:
        """Wait for the run's earlier bodies, or raise `OverloadedError` past its share."""
        if self._queued_sizes[run_id] + body_size > self._max_queued_bytes:
            raise OverloadedError(
                f"the unparsed bodies of run {run_id!r} exceed {self._max_queued_bytes} bytes"
            )
        self._queued_sizes[run_id] += body_size
        try:
            async with self._run_locks.setdefault(run_id, asyncio.Lock()):
                yield
        finally:
            self._queued_sizes[run_id] -= body_size
            if not self._queued_sizes[run_id]:
                del self._queued_sizes[run_id], self._run_locks[run_id]
