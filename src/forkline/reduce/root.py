"""The root of a reduce: it holds the record table and runs the statistical method."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

import msgspec
import numpy as np

from forkline.pooling.method import compute_explanation, compute_statistics
from forkline.pooling.pool import run_rounds
from forkline.pooling.queries import Query, RecordColumns, Rounds
from forkline.pooling.run_index import RecordOrder, RunIndex
from forkline.pooling.shared_evidence import merge_shared_evidence
from forkline.records.archive import read_record_ids
from forkline.records.layout import RECORD_ID_SIZE
from forkline.records.roster import iterate_paths
from forkline.reduce.index_cache import IndexCache, IndexKey
from forkline.reduce.memo import Memo
from forkline.reduce.messages import (
    AnswerRound,
    ComputeDocument,
    CountSelection,
    FindMissing,
    FindMissingWorkers,
    ListRecordIds,
    PartitionSums,
    ReadRoster,
)
from forkline.reduce.placement import choose_partition_count
from forkline.reduce.stream_reader import StreamReader
from forkline.reduce.tree import TreeNode, add_sums, encode_query
from forkline.replication.reducers import Progress, RecordCounts, Selection
from forkline.results import Explanation, Result
from forkline.schema import MissingWorkers, Roster

T = TypeVar("T")

# Each operation in progress pins its index in memory and occupies a thread. Polls, the steps of a
# seal, and partitioned runs have separate queues, so that none waits behind another.
MAX_CONCURRENCY = {  # by (is_poll, is_partitioned)
    (True, False): 2,
    (True, True): 1,
    (False, False): 3,
    (False, True): 2,
}


class Root:
    """Answers the requests of `ReducerClient`. Equal selections share one computation."""

    def __init__(
        self, reader: StreamReader, cache: IndexCache, tree: TreeNode, fan_in: int
    ) -> None:
        self._reader = reader
        self._cache = cache
        self._tree = tree
        self._fan_in = fan_in
        self._counts: Memo[RecordCounts] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._results: Memo[Result] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._explanations: Memo[Explanation] = Memo(expiry_seconds=3600, max_value_count=128)
        self._record_ids: Memo[bytes] = Memo(expiry_seconds=10, max_value_count=16)
        self._missing_counts: Memo[int] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._queues = {kind: asyncio.Semaphore(limit) for kind, limit in MAX_CONCURRENCY.items()}

    async def count_selection(self, request: CountSelection) -> RecordCounts:
        selection = request.selection
        count = functools.partial(self._read_index, selection, _count_records)
        return await self._counts.get(selection.compute_key(), count)

    async def compute_document(self, request: ComputeDocument) -> bytes:
        selection, key = request.selection, request.selection.compute_key()
        if request.document == "result":
            result = await self._results.get(key, functools.partial(self._compute_result, request))
            return msgspec.json.encode(await self._set_run_fields(result, request))
        explain = functools.partial(self._compute_explanation, selection)
        explanation = await self._explanations.get(key, explain)
        result = await self._set_run_fields(explanation.result, request)
        return msgspec.json.encode(msgspec.structs.replace(explanation, result=result))

    async def list_record_ids(self, request: ListRecordIds | FindMissing) -> bytes:
        read = functools.partial(self._read_record_ids, request.selection)
        return await self._record_ids.get(request.selection.compute_key(), read)

    async def find_missing(self, request: FindMissing) -> list[bytes]:
        id_type = np.dtype(f"S{RECORD_ID_SIZE}")
        present = np.frombuffer(await self.list_record_ids(request), id_type)
        queried = np.frombuffer(b"".join(request.record_ids), id_type)
        is_missing = present.searchsorted(queried, "left") == present.searchsorted(queried, "right")
        return list(itertools.compress(request.record_ids, is_missing))

    async def read_roster(self, request: ReadRoster) -> bytes:
        return msgspec.json.encode(Roster(await self._reader.read_roster(request.selection) or []))

    async def find_missing_workers(self, request: FindMissingWorkers) -> bytes:
        return msgspec.json.encode(
            await self._compare_with_roster(request.selection, request.limit)
        )

    async def _compare_with_roster(self, selection: Selection, limit: int | None) -> MissingWorkers:
        roster, worker_ids = await asyncio.gather(
            self._reader.read_roster(selection), self._read_worker_ids(selection)
        )
        assert roster is not None
        return await asyncio.to_thread(
            _compare_workers, selection.run_id, roster, worker_ids, limit
        )

    async def _read_worker_ids(self, selection: Selection) -> set[str]:
        if selection.stream.state == "archived":
            return await self._reader.read_stream(
                selection,
                {},
                lambda files: {path[-1] for _, path in iterate_paths(files.iterate_buffers())},
            )
        return await self._read_index(selection, _get_worker_ids)

    async def _set_run_fields(self, result: Result, request: ComputeDocument) -> Result:
        selection, missing_count = request.selection, None

        async def count_missing_workers() -> int:
            return (await self._compare_with_roster(selection, 0)).missing_worker_count

        if selection.roster is not None:
            key = selection.compute_key()
            missing_count = await self._missing_counts.get(key, count_missing_workers)
        progress = Progress(result.record_count, result.worker_count, missing_count)
        return msgspec.structs.replace(
            result,
            run_id=selection.run_id,
            state=request.state,
            expected_workers=selection.config.expected_workers,
            lost_disks=tuple(sorted(selection.stream.accepted_losses)),
            is_incomplete=bool(progress.count_missing_workers(selection.config)),
            missing_worker_count=missing_count,
        )

    async def _read_record_ids(self, selection: Selection) -> bytes:
        if selection.stream.state == "archived":
            return await self._reader.read_stream(
                selection, {}, lambda files: read_record_ids(str(files.archive_path))
            )
        return await self._read_index(selection, lambda _, order: order.record_ids.tobytes())

    async def _compute_result(self, request: ComputeDocument) -> Result:
        selection = request.selection
        async with self._admit_operation(selection, is_poll=request.state == "provisional") as key:
            return await self._run_method(key, selection, compute_statistics)

    async def _compute_explanation(self, selection: Selection) -> Explanation:
        async with self._admit_operation(selection, is_poll=True) as key:
            explanation = await self._run_method(key, selection, compute_explanation)
            sums = await self._run_round(key, selection, -1, [], lists_shared_evidence=True)
            candidates = [item for part in sums.answers.values() for item in part.shared_evidence]
            most_shared = await self._reader.read_stream(
                selection,
                selection.batches,
                lambda files: merge_shared_evidence(candidates, files.iterate_buffers()),
            )
        return msgspec.structs.replace(explanation, most_shared_evidence=most_shared)

    @contextlib.asynccontextmanager
    async def _admit_operation(
        self, selection: Selection, *, is_poll: bool
    ) -> AsyncIterator[IndexKey]:
        """Choose the partition count, and wait in the operation's queue."""
        stream = selection.stream
        record_count = await self._reader.count_records(selection)
        partition_count = choose_partition_count(selection.config, stream, record_count)
        async with self._queues[is_poll, partition_count > 1]:
            yield IndexKey(stream.stream_id, 0, partition_count)

    async def _run_method(
        self,
        key: IndexKey,
        selection: Selection,
        method: Callable[[RecordColumns, float], Rounds[T]],
    ) -> T:
        confidence = selection.config.confidence
        if key.partition_count == 1:  # one thread for all rounds: each handoff waits for a core
            columns, snapshot = await self._cache.read_index(
                key,
                selection,
                lambda index, order: (index.build_columns(order), index.take_snapshot(order)),
            )
            return await asyncio.to_thread(run_rounds, method(columns, confidence), [snapshot])
        try:
            # Round 0 has no query. It makes all partitions index their missing batches at once.
            columns, _ = await asyncio.gather(
                self._cache.read_index(key, selection, RunIndex.build_columns),
                self._run_round(key, selection, 0, []),
            )
            return await self._run_tree_rounds(key, selection, method(columns, confidence))
        finally:
            await self._tree.release_snapshots(selection, key.partition_count)

    async def _run_tree_rounds(self, key: IndexKey, selection: Selection, rounds: Rounds[T]) -> T:
        step = await asyncio.to_thread(_advance_rounds, rounds, [], None)
        round_indexes = itertools.count(1)
        while isinstance(step, list):
            sums = await self._run_round(key, selection, next(round_indexes), step)
            step = await asyncio.to_thread(_advance_rounds, rounds, step, sums)
        return step

    async def _run_round(
        self,
        key: IndexKey,
        selection: Selection,
        round_index: int,
        queries: list[Query],
        *,
        lists_shared_evidence: bool = False,
    ) -> PartitionSums:
        request = AnswerRound(
            selection,
            key.partition_count,
            list(range(key.partition_count)),
            self._fan_in,
            round_index,
            [encode_query(query) for query in queries],
            lists_shared_evidence,
        )
        return await self._tree.answer_round(request)

    async def _read_index(
        self, selection: Selection, read: Callable[[RunIndex, RecordOrder], T]
    ) -> T:
        async with self._admit_operation(selection, is_poll=False) as key:
            return await self._cache.read_index(key, selection, read)


def _advance_rounds(
    rounds: Rounds[T], queries: list[Query], sums: PartitionSums | None
) -> list[Query] | T:
    """Return the method's next queries, or its return value."""
    try:
        return next(rounds) if sums is None else rounds.send(add_sums(queries, sums))
    except StopIteration as stop:
        value: T = stop.value
        return value


def _count_records(index: RunIndex, order: RecordOrder) -> RecordCounts:
    return RecordCounts(len(order.rows), index.count_workers(order), order.digest)


def _get_worker_ids(index: RunIndex, order: RecordOrder) -> set[str]:
    columns = index.build_columns(order)
    return set(columns.node_names[columns.node_indexes].tolist())


def _compare_workers(
    run_id: str, roster: list[str], worker_ids: set[str], limit: int | None
) -> MissingWorkers:
    missing = [name for name in roster if name not in worker_ids]
    unexpected_count = len(worker_ids) - (len(roster) - len(missing))
    is_listed = unexpected_count and limit != 0
    return MissingWorkers(
        run_id=run_id,
        expected_workers=len(roster),
        missing_worker_count=len(missing),
        missing_worker_ids=missing[:limit],
        unexpected_worker_count=unexpected_count,
        unexpected_worker_ids=sorted(worker_ids.difference(roster))[:limit] if is_listed else [],
    )
