"""Distinct records and workers of open runs, without building an evidence index.

A run list asks for up to 1,000 runs at once, and their indexes may not fit in memory. A run that
has no index in memory gets a counter. That keeps 16 bytes for each record, and reads only
the batches that it has not seen. Only the cells of a roster that lists tests, and the trials of a
run with `expected_workers`, need the index.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, suppress
from typing import Generic, TypeVar

import numpy as np
from msgspec.structs import replace

from forkline.errors import ForklineError
from forkline.pooling.index.record_chunk import (
    TRIAL_END,
    TRIAL_OFFSET,
)
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.surveys.record_survey import count_retry_workers
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.memo import Memo
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.partition_placement import (
    MIN_PARTITIONED_RECORD_COUNT,
    SMALL_RECORD_COUNT,
)
from forkline.reduce.reducer_messages import CountProgress
from forkline.reduce.scheduling import CostClass, ReduceQueues, iterate_with_pauses
from forkline.reduce.streams.local_storage import StreamFiles
from forkline.reduce.streams.stored_paths import decode_paths
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Progress, Selection
from forkline.storage.batch_sets import BatchSet, iterate_ranges, subtract_batches, unite_batches
from forkline.utils.concurrency import BackgroundTasks, Coalescer, discard_outcome

EXPIRY_SECONDS = 600
# A counter that is still reading after this long reports no counts, and continues.
MAX_WAIT_SECONDS = 5
MAX_TRIALS_WAIT_SECONDS = 3  # After it, only the number of missing workers is unknown.
MAX_SMALL_BATCH_COUNT = 512  # about a second of a busy run's submissions

T = TypeVar("T")


class _Counter:
    """IDs are kept as 64-bit hashes, which suffice for progress. A seal compares the IDs."""

    def __init__(self, roster: list[str] | None) -> None:
        self.batches: BatchSet = {}  # of all streams: an origin belongs to one
        self.archived_ids: set[str] = set()  # streams whose archives were read
        self.progress = Progress(0, 0, None if roster is None else len(roster))
        self.has_trials = False
        self._records = self._workers = _hash_values([])
        self._roster = None if roster is None else _hash_values(roster)

    def add_files(self, files: StreamFiles) -> None:
        """Count the records of `files`, without expanding their batches. Blocks."""
        records, workers = [self._records], [self._workers]
        for chunk in iterate_with_pauses(files.iterate_chunks()):
            records.append(chunk.record_ids[:, 0].astype(np.int64))
            trial_sizes = chunk.records[:, TRIAL_END] - chunk.records[:, TRIAL_OFFSET]
            self.has_trials |= bool(trial_sizes.any())
            names, ends = decode_paths(chunk)
            workers.append(_hash_values([names[end - 1] for end in ends]))
        self._records, self._workers = _compute_union(records), _compute_union(workers)
        missing_count = None
        if self._roster is not None:
            self._roster = self._roster[~np.isin(self._roster, self._workers)]
            missing_count = len(self._roster)
        self.progress = Progress(len(self._records), len(self._workers), missing_count)


class _UnionCoalescer(Generic[T]):
    """Answers all waiting calls on a run by one call of `compute` on the union of their selections.

    The selection that arrives last need not be the newest, because its ingress may have paused.
    """

    def __init__(self, compute: Callable[[Selection], Awaitable[T]]) -> None:
        self._selections: dict[str, list[Selection]] = {}  # of the waiting calls
        self._calls: Coalescer[str, T] = Coalescer(
            lambda key: compute(_unite_selections(self._selections.pop(key)))
        )

    async def get(self, selection: Selection) -> T:
        self._selections.setdefault(key := _compute_key(selection), []).append(selection)
        return await self._calls.get(key)


class ProgressCounter:
    def __init__(
        self,
        reader: StreamReader,
        cache: IndexCache,
        queues: ReduceQueues,
        max_run_count: int,
        count_cells: Callable[[Selection], Awaitable[Progress]],
        count_trials: Callable[[Selection], Awaitable[Progress]],
    ) -> None:
        self._count_cells = count_cells
        self._cache = cache
        self._queues = queues
        self._reader = reader
        self._counters: Memo[_Counter] = Memo(EXPIRY_SECONDS, max_run_count)
        self._id_counts = _UnionCoalescer(self._count_ids)
        self._trial_counts = _UnionCoalescer(count_trials)
        # By counter, oldest first: the parts that were counted last, and their count.
        self._last_counts: dict[str, tuple[list[tuple[str, BatchSet]], Progress]] = {}
        self._max_run_count = max_run_count
        self._tasks = BackgroundTasks()

    async def count_progress(self, request: CountProgress) -> list[Progress | None]:
        """Return the progress of each selection, or None where counting takes too long.

        Most runs of a list are unchanged since the previous list, and get their cached count.
        """
        counts = list(map(self._find_last_count, request.selections))
        tasks = {
            index: self._tasks.start(self._count_stream(selection))
            for index, selection in enumerate(request.selections)
            if counts[index] is None
        }
        if not tasks:
            return counts
        for task in tasks.values():
            task.add_done_callback(discard_outcome)
        await asyncio.wait(tasks.values(), timeout=MAX_WAIT_SECONDS)
        if sum(bool(task.done() and task.exception()) for task in tasks.values()) == len(counts):
            await tasks[0]  # its error makes the caller ask another node
        for index, task in tasks.items():
            counts[index] = task.result() if task.done() and not task.exception() else None
        return counts

    def _find_last_count(self, selection: Selection) -> Progress | None:
        parts, progress = self._last_counts.get(_compute_key(selection), (None, None))
        return progress if parts == _list_parts(selection) else None

    async def _count_stream(self, selection: Selection) -> Progress:
        progress, has_trials = await self._id_counts.get(selection)
        if not (has_trials and selection.config.expected_workers and not selection.roster):
            return self._remember_count(selection, progress)
        task = self._tasks.start(self._count_trials(selection))
        task.add_done_callback(discard_outcome)
        with suppress(ForklineError, TimeoutError):  # such as a lack of space for the index
            return await asyncio.wait_for(asyncio.shield(task), MAX_TRIALS_WAIT_SECONDS)
        return replace(progress, is_missing_count_unknown=True)

    async def _count_trials(self, selection: Selection) -> Progress:
        return self._remember_count(selection, await self._trial_counts.get(selection))

    def _remember_count(self, selection: Selection, progress: Progress) -> Progress:
        self._last_counts.pop(key := _compute_key(selection), None)
        self._last_counts[key] = _list_parts(selection), progress
        if len(self._last_counts) > self._max_run_count:
            del self._last_counts[next(iter(self._last_counts))]
        return progress

    async def _count_ids(self, selection: Selection) -> tuple[Progress, bool]:
        """Count at least `selection`. Also return whether a record declares a trial."""
        if not selection.lost_disks:
            async with self._queues.admit("progress", "small", selection.stream.stream_id):
                if counts := await self._cache.count_indexed([selection]):
                    return counts
        if selection.has_placeholders:
            return await self._count_cells(selection), False
        create = functools.partial(self._create_counter, selection)
        counter = await self._counters.get(_compute_key(selection), create)
        for part in selection.parts:
            await self._count_part(counter, part)
        return counter.progress, counter.has_trials

    async def _count_part(self, counter: _Counter, part: Selection) -> None:
        stream_id, is_archived = part.stream.stream_id, part.stream.state == "archived"
        missing = subtract_batches(part.batches, counter.batches)
        if missing or (is_archived and stream_id not in counter.archived_ids):
            batch_count = sum(end - start for _, start, end in iterate_ranges(missing))
            async with self._admit(part, is_small=0 < batch_count <= MAX_SMALL_BATCH_COUNT):
                await self._reader.read_stream(part, missing, counter.add_files)
            counter.batches = unite_batches([counter.batches, missing])
            if is_archived:
                counter.archived_ids.add(stream_id)

    async def _create_counter(self, selection: Selection) -> _Counter:
        is_small = (selection.config.expected_workers or 0) < MIN_PARTITIONED_RECORD_COUNT
        async with self._admit(selection, is_small):
            return _Counter(await self._reader.read_roster(selection))

    def _admit(self, selection: Selection, is_small: bool) -> AbstractAsyncContextManager[None]:
        is_small |= 0 < (selection.config.expected_workers or 0) < SMALL_RECORD_COUNT
        cost_class: CostClass = "small" if is_small else "indexed"
        return self._queues.admit("progress", cost_class, selection.stream.stream_id)


async def count_trials(reductions: Reductions, selection: Selection) -> Progress:
    """Return the progress of a run without a roster, by the count of workers that its seal uses."""

    def count_workers(run_columns: list[RecordColumns]) -> Rounds[Progress]:
        [columns] = run_columns
        worker_count = int(columns.worker_indexes.max(initial=-1)) + 1
        reported_count = worker_count - (yield from count_retry_workers(columns))
        missing_count = max(0, (selection.config.expected_workers or 0) - reported_count)
        return Progress(len(columns.record_ids), worker_count, missing_count)

    count = functools.partial(reductions.run_method, method=count_workers)
    return await reductions.run_reduction("progress", selection.config, [selection], count)


def _unite_selections(selections: list[Selection]) -> Selection:
    """Return a selection with the records of all `selections`, which have one `_compute_key`."""
    parts: dict[str, Selection] = {}
    for part in (part for selection in selections for part in selection.parts):
        other = parts.setdefault(part.stream.stream_id, part)
        if part.stream.state == "archived" or (part.stream.is_final and not other.stream.is_final):
            parts[part.stream.stream_id] = part
        elif not other.stream.is_final and subtract_batches(part.batches, other.batches):
            batches = unite_batches([other.batches, part.batches])
            parts[part.stream.stream_id] = replace(part, batches=batches)
    primary, *others = parts.values()
    return replace(primary, others=tuple(others))


def _compute_key(selection: Selection) -> str:
    stream_ids = (item.stream_id for item in (selection.stream, selection.roster) if item)
    return " ".join((*stream_ids, *selection.lost_disks))  # a loss can take away a counted stream


def _list_parts(selection: Selection) -> list[tuple[str, BatchSet]]:
    return [(part.stream.state, part.batches) for part in selection.parts]


def _hash_values(values: list[str]) -> Array:
    return np.fromiter(map(hash, values), np.int64, len(values))


def _compute_union(parts: list[Array]) -> Array:
    values = np.sort(np.concatenate(parts))
    return np.compress(np.diff(values, prepend=values[:1] + 1) != 0, values)
