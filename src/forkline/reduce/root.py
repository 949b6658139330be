"""The root of a reduce: it holds the record table and runs the statistical method."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterator
from typing import Literal, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from forkline.pooling import methods
from forkline.pooling.pool import run_rounds
from forkline.pooling.queries import Query, RecordColumns, Rounds
from forkline.pooling.repeated_looks import add_sequential_interval
from forkline.pooling.run_index import RecordOrder, RunIndex
from forkline.pooling.shared_evidence import merge_shared_evidence
from forkline.records.archive import read_record_ids
from forkline.records.canonical import split_sections
from forkline.records.encoding import split_records
from forkline.records.layout import RECORD_ID_SIZE
from forkline.records.roster import iterate_paths
from forkline.reduce.index_cache import IndexCache
from forkline.reduce.local_storage import StreamFiles, iterate_all_buffers, split_batches
from forkline.reduce.memo import Memo
from forkline.reduce.messages import (
    AnswerRound,
    CompareSelections,
    ComputeDocument,
    CountParts,
    CountSelection,
    FindMissing,
    FindMissingWorkers,
    ListRecordIds,
    PartitionSums,
    ReadRoster,
    Reduction,
)
from forkline.reduce.placement import choose_partition_count
from forkline.reduce.query_codec import encode_value
from forkline.reduce.stream_reader import StreamReader
from forkline.reduce.tree import TreeNode, combine_snapshots, merge_partitions
from forkline.replication.reducers import Progress, RecordCounts, ResultState, Selection
from forkline.results import Comparison, Explanation, Result
from forkline.schema import MethodOptions, MissingWorkers, PoolingOptions, Roster

T = TypeVar("T")
Purpose = Literal["poll", "seal", "comparison"]

# Each operation in progress pins its index in memory and occupies a thread. Polls, the steps of a
# seal, comparisons and partitioned runs have separate queues, so that none waits behind another.
MAX_CONCURRENCY: dict[tuple[Purpose, bool], int] = {  # by (purpose, is_partitioned)
    ("poll", False): 2,
    ("poll", True): 1,
    ("seal", False): 3,
    ("seal", True): 2,
    ("comparison", False): 1,
    ("comparison", True): 1,
}


class Root:
    """Answers the requests of `ReducerClient`. Equal requests share one computation."""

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
        self._comparisons: Memo[Comparison] = Memo(expiry_seconds=3600, max_value_count=128)
        self._record_ids: Memo[bytes] = Memo(expiry_seconds=10, max_value_count=16)
        self._missing_counts: Memo[int] = Memo(expiry_seconds=3600, max_value_count=4096)
        self._queues = {kind: asyncio.Semaphore(limit) for kind, limit in MAX_CONCURRENCY.items()}

    async def count_selection(self, request: CountSelection) -> RecordCounts:
        selection = request.selection
        count = functools.partial(self._read_index, selection, _count_records)
        return await self._counts.get(selection.compute_key(), count)

    async def count_parts(self, request: CountParts) -> list[RecordCounts]:
        selection = request.selection
        async with self._admit_reduction("seal", selection.config, selection) as reduction:
            return await self._cache.read_parts(reduction, _count_records)

    async def compute_document(self, request: ComputeDocument) -> bytes:
        selection, state = request.selection, request.state
        run_options = selection.config.get_pooling_options()
        options = request.options or run_options
        key = _compute_key(options, selection)
        explanation = None
        if request.document == "result":
            purpose: Purpose = "seal" if state == "sealed" and not request.options else "poll"
            compute = functools.partial(self._compute_result, selection, options, purpose)
            result = await self._results.get(key, compute)
        else:
            explain = functools.partial(self._compute_explanation, selection, options)
            explanation = await self._explanations.get(key, explain)
            result = explanation.result
        if options != run_options:  # the run's own metric may have yet to be reported
            methods.check_metric(result)
        result = await self._set_run_fields(result, selection, state)
        return msgspec.json.encode(replace(explanation, result=result) if explanation else result)

    async def compare_selections(self, request: CompareSelections) -> bytes:
        a, b, options = request.a, request.b, request.options
        compute = functools.partial(self._compute_comparison, a, b, options)
        comparison = await self._comparisons.get(_compute_key(options, a, b), compute)
        result_a, result_b = await asyncio.gather(
            self._set_run_fields(comparison.a, a, _get_state(a)),
            self._set_run_fields(comparison.b, b, _get_state(b)),
        )
        return msgspec.json.encode(replace(comparison, a=result_a, b=result_b))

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
        if _is_archived(selection):
            return await self._read_buffers(
                selection, lambda buffers: {path[-1] for _, path in iterate_paths(buffers)}
            )
        return await self._read_index(selection, _get_worker_ids)

    async def _read_record_ids(self, selection: Selection) -> bytes:
        if not _is_archived(selection):
            return await self._read_index(selection, lambda _, order: order.record_ids.tobytes())
        parts = [
            await self._reader.read_stream(part, {}, lambda f: read_record_ids(str(f.archive_path)))
            for part in selection.parts
        ]
        return await asyncio.to_thread(_unite_ids, parts) if selection.others else parts[0]

    async def _read_buffers(
        self, selection: Selection, consume: Callable[[Iterator[memoryview]], T]
    ) -> T:
        """Run `consume` in a thread on the records of all parts, copies included."""
        [first, *others] = selection.parts
        with contextlib.ExitStack() as stack:
            copies = await self._reader.open_parts(others, stack)
            return await self._reader.read_stream(
                first,
                first.batches,
                lambda files: consume(iterate_all_buffers([files, *copies])),
            )

    async def _set_run_fields(
        self, result: Result, selection: Selection, state: ResultState
    ) -> Result:
        async def count_missing_workers() -> int:
            return (await self._compare_with_roster(selection, 0)).missing_worker_count

        missing_count = selection.sealed_missing_count
        if selection.roster is not None and missing_count is None:
            key = selection.compute_key()
            missing_count = await self._missing_counts.get(key, count_missing_workers)
        progress = Progress(result.record_count, result.worker_count, missing_count)
        is_incomplete = bool(progress.count_missing_workers(selection.config))
        result = replace(
            result,
            run_id=selection.run_id,
            state=state,
            expected_workers=selection.config.expected_workers,
            is_incomplete=is_incomplete,
            max_sample_ratio=result.max_sample_ratio if is_incomplete else None,
            lost_disks=tuple(selection.lost_disks),
            missing_worker_count=missing_count,
        )
        return add_sequential_interval(result)

    async def _compute_result(
        self, selection: Selection, options: PoolingOptions, purpose: Purpose
    ) -> Result:
        def pool(columns: list[RecordColumns]) -> Rounds[Result]:
            result = yield from methods.compute_result(columns[0], options)
            return _add_sample_ratio(result, columns[0])

        async with self._admit_reduction(purpose, options, selection) as reduction:
            return await self._run_method(reduction, pool)

    async def _compute_explanation(
        self, selection: Selection, options: PoolingOptions
    ) -> Explanation:
        def explain(columns: list[RecordColumns]) -> Rounds[Explanation]:
            explanation = yield from methods.compute_explanation(columns[0], options)
            return replace(explanation, result=_add_sample_ratio(explanation.result, columns[0]))

        async with self._admit_reduction("poll", options, selection) as reduction:
            explanation = await self._run_method(reduction, explain)
            sums = await self._run_round(reduction, -1, [], lists_shared_evidence=True)
            candidates = [item for part in sums.answers.values() for item in part.shared_evidence]
            most_shared = await self._read_buffers(
                selection, functools.partial(merge_shared_evidence, candidates)
            )
        return replace(explanation, most_shared_evidence=most_shared)

    async def _compute_comparison(
        self, a: Selection, b: Selection, options: PoolingOptions
    ) -> Comparison:
        """Index the runs side by side if both have scores, and otherwise into one index."""

        def compare(columns: list[RecordColumns]) -> Rounds[Comparison | None]:
            columns_a, columns_b, *union = columns
            if not union and methods.needs_union(columns_a, columns_b):
                return None
            union_columns = union[0] if union else None
            item = yield from methods.compute_comparison(
                columns_a, columns_b, union_columns, options
            )
            return replace(
                item, a=_add_sample_ratio(item.a, columns_a), b=_add_sample_ratio(item.b, columns_b)
            )

        async with self._admit_reduction("comparison", options, a, b) as reduction:
            comparison = None
            part = max(a.parts, key=lambda part: bool(part.batches))
            first_batch = next(split_batches(part.batches, 1))
            if await self._reader.read_stream(part, first_batch, _starts_with_scores):
                comparison = await self._run_method(reduction, compare)
            comparison = comparison or await self._run_method(
                replace(reduction, is_joint=True), compare
            )
        assert comparison is not None
        return comparison

    @contextlib.asynccontextmanager
    async def _admit_reduction(
        self, purpose: Purpose, options: MethodOptions, *selections: Selection
    ) -> AsyncIterator[Reduction]:
        """Choose the partition count, and wait in the operation's queue."""
        stream = selections[0].stream
        partition_count = 1
        for selection in selections:
            record_count = await self._reader.count_records(selection)
            chosen_count = choose_partition_count(selection.config, stream, record_count)
            partition_count = max(partition_count, chosen_count)
        async with self._queues[purpose, partition_count > 1]:
            yield Reduction(selections, options.fixed_kinds, partition_count)

    async def _run_method(
        self, reduction: Reduction, method: Callable[[list[RecordColumns]], Rounds[T]]
    ) -> T:
        if reduction.partition_count == 1:  # one thread for all rounds: a handoff waits for a core
            parts = await self._cache.read_indexes(
                reduction,
                0,
                lambda index, order: (index.build_columns(order), index.take_snapshot(order)),
            )
            snapshot = combine_snapshots([part[1] for part in parts])
            rounds = method([part[0] for part in parts])
            return await asyncio.to_thread(run_rounds, rounds, [snapshot])
        try:
            # Round 0 has no query. It makes all partitions index their missing batches at once.
            columns, _ = await asyncio.gather(
                self._cache.read_indexes(reduction, 0, RunIndex.build_columns),
                self._run_round(reduction, 0, []),
            )
            return await self._run_tree_rounds(reduction, method(columns))
        finally:
            await self._tree.release_snapshots(reduction)

    async def _run_tree_rounds(self, reduction: Reduction, rounds: Rounds[T]) -> T:
        step = await asyncio.to_thread(_advance_rounds, rounds, [], None)
        round_indexes = itertools.count(1)
        while isinstance(step, list):
            sums = await self._run_round(reduction, next(round_indexes), step)
            step = await asyncio.to_thread(_advance_rounds, rounds, step, sums)
        return step

    def _run_round(
        self,
        reduction: Reduction,
        round_index: int,
        queries: list[Query],
        *,
        lists_shared_evidence: bool = False,
    ) -> Awaitable[PartitionSums]:
        request = AnswerRound(
            reduction,
            list(range(reduction.partition_count)),
            self._fan_in,
            round_index,
            encode_value(queries),
            lists_shared_evidence,
        )
        return self._tree.answer_round(request)

    async def _read_index(
        self, selection: Selection, read: Callable[[RunIndex, RecordOrder], T]
    ) -> T:
        async with self._admit_reduction("seal", selection.config, selection) as reduction:
            [value] = await self._cache.read_indexes(reduction, 0, read)
        return value


def _compute_key(options: PoolingOptions, *selections: Selection) -> Hashable:
    encoded_options = msgspec.json.encode(msgspec.structs.asdict(options), order="sorted")
    return encoded_options, *(selection.compute_key() for selection in selections)


def _add_sample_ratio(result: Result, columns: RecordColumns) -> Result:
    if not (counts := columns.sample_counts.tolist()):
        return result
    return replace(result, max_sample_ratio=max(counts) * len(counts) / sum(counts))


def _is_archived(selection: Selection) -> bool:
    return all(part.stream.state == "archived" for part in selection.parts)


def _unite_ids(parts: list[bytes]) -> bytes:
    record_ids = np.frombuffer(b"".join(parts), f"S{RECORD_ID_SIZE}")
    record_ids = np.sort(record_ids, kind="stable")  # which merges the sorted parts
    is_first = np.ones(len(record_ids), bool)
    is_first[1:] = record_ids[1:] != record_ids[:-1]
    return record_ids[is_first].tobytes()


def _get_state(selection: Selection) -> ResultState:
    return "sealed" if selection.stream.is_final else "provisional"


def _starts_with_scores(files: StreamFiles) -> bool:
    records = (stored for buffer in files.iterate_buffers() for stored in split_records(buffer))
    return any(split_sections(stored).scores for stored in itertools.islice(records, 1))


def _advance_rounds(
    rounds: Rounds[T], queries: list[Query], sums: PartitionSums | None
) -> list[Query] | T:
    """Return the method's next queries, or its return value."""
    try:
        return next(rounds) if sums is None else rounds.send(merge_partitions(queries, sums))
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
