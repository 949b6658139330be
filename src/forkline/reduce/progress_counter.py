"""Distinct records and workers of open runs, without the evidence index.

A run list asks for up to 1,000 runs at once, and their indexes may not fit in memory. A counter
keeps 16 bytes for each record, and reads only the batches that it has not seen.
"""

import asyncio
import functools

import numpy as np

from forkline.batch_sets import BatchSet, subtract_batches, unite_batches
from forkline.concurrency import BackgroundTasks, discard_outcome
from forkline.pooling.arrays import Array
from forkline.records.roster import iterate_paths
from forkline.reduce.local_storage import StreamFiles
from forkline.reduce.memo import Memo
from forkline.reduce.messages import CountProgress
from forkline.reduce.stream_reader import StreamReader
from forkline.replication.reducers import Progress, Selection

EXPIRY_SECONDS = 600
MAX_CONCURRENT_READS = 4
# A counter that is still reading after this long reports no counts, and continues.
MAX_WAIT_SECONDS = 5


class _Counter:
    """IDs are kept as 64-bit hashes, which suffice for progress. A seal compares the IDs."""

    def __init__(self, roster: list[str] | None) -> None:
        self.lock = asyncio.Lock()
        self.batches: BatchSet = {}  # of all streams: an origin belongs to one
        self.archived_ids: set[str] = set()  # streams whose archives were read
        self.progress = Progress(0, 0, None if roster is None else len(roster))
        self._records = self._workers = _hash_values([])
        self._roster = None if roster is None else _hash_values(roster)

    def add_paths(self, paths: list[tuple[bytes, str]]) -> None:
        """Count pairs of a record ID and a worker ID. Blocks."""
        self._records = _unite(self._records, _hash_values([pair[0] for pair in paths]))
        self._workers = _unite(self._workers, _hash_values([pair[1] for pair in paths]))
        missing_count = None
        if self._roster is not None:
            self._roster = self._roster[~np.isin(self._roster, self._workers)]
            missing_count = len(self._roster)
        self.progress = Progress(len(self._records), len(self._workers), missing_count)


class ProgressCounter:
    def __init__(self, reader: StreamReader, max_run_count: int) -> None:
        self._reader = reader
        self._counters: Memo[_Counter] = Memo(EXPIRY_SECONDS, max_run_count)
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._tasks = BackgroundTasks()

    async def count_progress(self, request: CountProgress) -> list[Progress | None]:
        tasks = [self._tasks.start(self._count_stream(item)) for item in request.selections]
        for task in tasks:
            task.add_done_callback(discard_outcome)
        await asyncio.wait(tasks, timeout=MAX_WAIT_SECONDS)
        if all(task.done() and task.exception() for task in tasks):
            await tasks[0]  # its error makes the caller ask another node
        return [task.result() if task.done() and not task.exception() else None for task in tasks]

    async def _count_stream(self, selection: Selection) -> Progress:
        create = functools.partial(self._create_counter, selection)
        counter = await self._counters.get(selection.stream.stream_id, create)
        async with counter.lock:
            for part in selection.parts:
                await self._count_part(counter, part)
        return counter.progress

    async def _count_part(self, counter: _Counter, part: Selection) -> None:
        def add_files(files: StreamFiles) -> None:
            paths = iterate_paths(files.iterate_buffers())
            counter.add_paths([(key, path[-1]) for key, path in paths])

        stream_id, is_archived = part.stream.stream_id, part.stream.state == "archived"
        missing = subtract_batches(part.batches, counter.batches)
        if missing or (is_archived and stream_id not in counter.archived_ids):
            async with self._slots:
                await self._reader.read_stream(part, missing, add_files)
            counter.batches = unite_batches([counter.batches, missing])
            if is_archived:
                counter.archived_ids.add(stream_id)

    async def _create_counter(self, selection: Selection) -> _Counter:
        async with self._slots:
            return _Counter(await self._reader.read_roster(selection))


def _hash_values(values: list[bytes] | list[str]) -> Array:
    return np.fromiter(map(hash, values), np.int64, len(values))


def _unite(first: Array, second: Array) -> Array:
    values = np.sort(np.concatenate([first, second]))
    return np.compress(np.diff(values, prepend=values[:1] + 1) != 0, values)
