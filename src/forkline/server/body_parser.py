"""Parsing of large submissions, in steps between which other requests run."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

from forkline.errors import OverloadedError
from forkline.records.ingest import iterate_body
from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.records.slow_calls import SlowCall

# Stored records can be several times as large as the JSON that the buffer budget counts.
MAX_PARSED_BYTES = 2 * MAX_BODY_SIZE
# Less than the budgets for large and for decompressed bodies, so that other runs keep a share.
MAX_QUEUED_BYTES_PER_RUN = MAX_BODY_SIZE


class BodyParser:
    """Parses one body of each run at a time. Runs take turns for each slice and each subprocess."""

    def __init__(self) -> None:
        self._run_locks: dict[str, asyncio.Lock] = {}
        self._queued_sizes: Counter[str] = Counter()
        self._slice_lock = asyncio.Lock()  # bounds the work in one iteration of the event loop
        self._subprocess_lock = asyncio.Lock()
        self._parsed_size = 0  # of the records of unfinished bodies

    async def iterate_slices(self, run_id: str, body: bytes) -> AsyncIterator[list[bytes]]:
        """Yield the stored records of `body`. The caller keeps them, and consumes every slice."""
        async with self._lock_run(run_id, len(body)):
            steps, size = iterate_body(body), 0
            try:
                while True:
                    async with self._slice_lock:
                        await asyncio.sleep(0)
                        step = next(steps, None)
                    if step is None:
                        return
                    if isinstance(step, SlowCall):
                        async with self._subprocess_lock:
                            await asyncio.to_thread(step.run_in_subprocess)
                        continue
                    slice_size = sum(map(len, step))
                    if self._parsed_size + slice_size > MAX_PARSED_BYTES:
                        raise OverloadedError(
                            f"parsed records exceed the budget of {MAX_PARSED_BYTES} bytes"
                        )
                    size += slice_size
                    self._parsed_size += slice_size
                    yield step
            finally:
                self._parsed_size -= size

    @contextlib.asynccontextmanager
    async def _lock_run(self, run_id: str, body_size: int) -> AsyncIterator[None]:
        if self._queued_sizes[run_id] + body_size > MAX_QUEUED_BYTES_PER_RUN:
            raise OverloadedError(
                f"the unparsed bodies of run {run_id!r} exceed {MAX_QUEUED_BYTES_PER_RUN} bytes"
            )
        self._queued_sizes[run_id] += body_size
        try:
            async with self._run_locks.setdefault(run_id, asyncio.Lock()):
                yield
        finally:
            self._queued_sizes[run_id] -= body_size
            if not self._queued_sizes[run_id]:
                del self._queued_sizes[run_id], self._run_locks[run_id]
