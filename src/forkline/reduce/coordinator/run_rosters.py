"""The rosters of runs, and what a selection lacks of its roster."""

import asyncio
import functools
from collections.abc import Callable, Iterator
from typing import TypeVar

import msgspec

from forkline.errors import StorageFullError
from forkline.pooling.surveys.roster_status import (
    ReportedWork,
    RosterStatus,
    RosterTracker,
)
from forkline.records.formats.roster_format import decode_roster
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.memo import Memo
from forkline.reduce.memory.index_cache import IndexCache, count_work
from forkline.reduce.memory.stream_index import StreamIndex
from forkline.reduce.reducer_messages import (
    FindMissingWorkers,
    ReadRoster,
)
from forkline.reduce.scheduling import (
    Purpose,
    ReduceQueues,
    iterate_with_pauses,
)
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Progress, Selection
from forkline.schema import (
    Roster,
)

T = TypeVar("T")


class RunRosters:
    """Reads rosters, and compares a selection's records with them.

    Every method needs a selection that has a `roster`.
    """

    def __init__(
        self, reader: StreamReader, cache: IndexCache, queues: ReduceQueues, reductions: Reductions
    ) -> None:
        self._reader = reader
        self._cache = cache
        self._queues = queues
        self._reductions = reductions
        self._statuses: Memo[RosterStatus] = Memo(expiry_seconds=3600, max_value_count=4096)

    async def read_roster(self, request: ReadRoster) -> bytes:
        selection = request.selection
        workers = await self._reader.read_roster_workers(selection)
        if not selection.config.planned_entry_count:
            return msgspec.json.encode(Roster(workers.worker_ids))

        def encode_roster(buffers: Iterator[memoryview]) -> bytes:
            return msgspec.json.encode(decode_roster(iterate_with_pauses(buffers), workers))

        async with self._queues.admit("poll", "unindexed", selection.stream.stream_id):
            return await self._reductions.read_buffers(selection.select_roster(), encode_roster)

    async def find_missing_workers(self, request: FindMissingWorkers) -> bytes:
        def encode_document(work: ReportedWork, _: int) -> bytes:
            run_id = request.selection.run_id
            return msgspec.json.encode(work.find_missing_workers(run_id, request.limit))

        return await self._describe_work(request.selection, encode_document)

    async def count_cells(self, selection: Selection) -> Progress:
        """Return the progress of a selection that `has_placeholders`."""
        return await self._describe_work(
            selection, lambda work, row_count: count_work(selection, row_count, work), "progress"
        )

    async def get_status(self, selection: Selection) -> RosterStatus:
        return await self._statuses.get(
            selection.compute_key(),
            lambda: self._describe_work(selection, lambda work, _: work.compute_status()),
        )

    async def set_status(self, selection: Selection, status: RosterStatus) -> None:
        """Take the value of `get_status` from a summary, so that it needs no index."""
        await self._statuses.get(selection.compute_key(), lambda: asyncio.sleep(0, status))

    async def _describe_work(
        self,
        selection: Selection,
        describe: Callable[[ReportedWork, int], T],
        purpose: Purpose = "seal",
    ) -> T:
        """Run `describe` in a thread. If there are placeholders, it also gets the row count."""

        def describe_rows(entry: StreamIndex) -> T:
            [order] = entry.sort_records([selection])
            assert entry.roster
            assert entry.index.table
            return describe(entry.roster.match_rows(entry.index.table, order.rows), len(order.rows))

        read = functools.partial(self._cache.read_entry, read=describe_rows, needs_roster=True)
        try:
            if selection.has_placeholders or not selection.is_archived:
                config = selection.config
                return await self._reductions.run_reduction(purpose, config, [selection], read)
        except StorageFullError:
            if selection.has_placeholders:
                raise
        workers, worker_ids = await asyncio.gather(
            self._reader.read_roster_workers(selection),
            self._reductions.read_stored_worker_ids(selection),
        )
        return await asyncio.to_thread(
            lambda: describe(RosterTracker(workers).match_ids(worker_ids), 0)
        )
