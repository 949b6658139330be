"""Runs an operation on selections: in its queue, on their indexes, and over their partitions."""

import asyncio
import contextlib
import functools
import itertools
import math
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import Any, TypeVar

from msgspec.structs import replace

from forkline.errors import LimitExceededError
from forkline.pooling.answers.run_index import RecordOrder, RunIndex
from forkline.pooling.methods import needs_union
from forkline.pooling.queries.evidence_queries import Query, RecordColumns, Rounds
from forkline.pooling.surveys.shared_evidence import (
    SharedKey,
    find_records,
    merge_shared_evidence,
    select_most_shared,
)
from forkline.records.canonical import split_sections
from forkline.records.encoding import split_records
from forkline.records.formats.roster_format import iterate_paths
from forkline.reduce.memo import Memo
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.memory.reservations import combine_snapshots
from forkline.reduce.partition_placement import (
    MIN_PARTITIONED_RECORD_COUNT,
    SMALL_RECORD_COUNT,
)
from forkline.reduce.partitions.query_codec import encode_value
from forkline.reduce.partitions.root_placement import RootLocator
from forkline.reduce.partitions.tree import TreeNode
from forkline.reduce.reducer_messages import (
    AnswerRound,
    Reduction,
)
from forkline.reduce.scheduling import (
    CostClass,
    Purpose,
    ReduceQueues,
    add_pauses,
    iterate_with_pauses,
    run_method_in_thread,
)
from forkline.reduce.streams.local_storage import StreamFiles, iterate_all_buffers, split_batches
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Selection
from forkline.results import SharedEvidence
from forkline.rpc.transport import Endpoint
from forkline.schema import (
    MAX_PARTITION_COUNT,
    MethodOptions,
)

K = TypeVar("K")
T = TypeVar("T")

PARTITION_COUNT_EXPIRY_SECONDS = 3600
PARTITION_HEADROOM_FACTOR = 1.25
# A reduce's priority is its start time plus these delays, so smaller runs and seals overtake
# others, and none starves. Clock skew between roots changes only the order.
PRIORITY_DELAY_SECONDS_PER_RECORD, MAX_PRIORITY_DELAY_SECONDS = 0.001, 60
READ_PRIORITY_DELAY_SECONDS = 30
MAX_HOLDER_BYTES = 2**24


class Reductions:
    """The root's access to records and indexes. It knows no document."""

    def __init__(
        self,
        reader: StreamReader,
        cache: IndexCache,
        tree: TreeNode,
        queues: ReduceQueues,
        roots: RootLocator,
        fan_in: int,
    ) -> None:
        self._reader = reader
        self._cache = cache
        self._tree = tree
        self._queues = queues
        self._roots = roots
        self._fan_in = fan_in
        self._stored_counts: Memo[int] = Memo(expiry_seconds=1, max_value_count=256)
        # By stream IDs, for the runs of which a partition has exceeded the memory budget.
        self._min_partition_counts: dict[tuple[str, ...], int] = {}
        # By record ID: those that explanations have read. An archive is read from its start.
        self._holders: dict[bytes, bytes] = {}

    async def list_shared_evidence(self, reduction: Reduction) -> list[SharedEvidence]:
        """Return the most shared IDs. Only the batches of their first holders are read."""
        [selection] = reduction.selections
        _, candidates = await self._run_round(reduction, -1, [], {}, lists_shared_evidence=True)
        record_ids = {record_id for _, record_id in select_most_shared(candidates)}
        holders = {key: self._holders[key] for key in record_ids & self._holders.keys()}
        if missing_ids := record_ids - holders.keys():
            narrowed = await self._cache.read_entry(
                reduction, lambda entry: entry.narrow_selection(selection, missing_ids)
            )
            holders |= await self.read_buffers(
                narrowed, lambda buffers: find_records(missing_ids, iterate_with_pauses(buffers))
            )
            self._holders |= holders
            if sum(map(len, self._holders.values())) > MAX_HOLDER_BYTES:
                self._holders = {}
        return await asyncio.to_thread(merge_shared_evidence, candidates, holders.values())

    async def get_root_offset(self, selection: Selection) -> int:
        return await self._roots.get_offset(selection.stream, selection.config.expected_workers)

    async def count_stored(self, selection: Selection) -> int:
        async def count() -> int:
            async with self._queues.admit("lookup", "small", selection.stream.stream_id):
                return await self._reader.count_records(selection)

        return await self._stored_counts.get(selection.compute_key(), count)

    async def read_buffers(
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

    async def read_stored_worker_ids(self, selection: Selection) -> set[str]:
        return await self.read_buffers(
            selection, lambda buffers: {path[-1] for _, path in iterate_paths(buffers)}
        )

    async def run_reduction(
        self,
        purpose: Purpose,
        options: MethodOptions,
        selections: list[Selection],
        operation: Callable[[Reduction], Awaitable[T]],
    ) -> T:
        """Run `operation` in its queue, and again with more partitions if one was too large."""
        stream_ids = tuple(selection.stream.stream_id for selection in selections)
        partition_count, record_count = self._min_partition_counts.get(stream_ids, 1), 0
        cache = self._cache
        choose = cache.plan_partition_count if selections[1:] else cache.choose_partition_count
        for selection in selections:
            count = await self.count_stored(selection)
            chosen_count = choose(selection.config, selections[0].stream, count)
            partition_count = max(partition_count, chosen_count)
            planned_count = selection.config.planned_entry_count * selection.has_placeholders
            record_count = max(record_count, count + planned_count)
        priority = _compute_priority(purpose, record_count * len(selections))
        while True:
            reduction = Reduction(
                tuple(selections),
                options.fixed_kinds,
                partition_count,
                record_count=record_count,
                priority=priority,
            )
            if partition_count > 1:
                offset = await self.get_root_offset(selections[0])
                reduction = replace(reduction, root_offset=offset)
            try:
                async with self._queues.admit(
                    purpose, self._classify_cost(purpose, reduction), stream_ids[0]
                ):
                    return await operation(reduction)
            except LimitExceededError as error:
                indexed_count = error.details.get("indexed_record_count")
                if "frame_bytes" in error.details:  # a smaller partition has a smaller reply
                    indexed_count = record_count
                if not indexed_count or partition_count >= MAX_PARTITION_COUNT:
                    raise
            factor = max(2, math.ceil(PARTITION_HEADROOM_FACTOR * record_count / indexed_count))
            partition_count = min(partition_count * factor, MAX_PARTITION_COUNT)
            store_temporarily(
                self._min_partition_counts,
                stream_ids,
                partition_count,
                PARTITION_COUNT_EXPIRY_SECONDS,
            )

    def _classify_cost(self, purpose: Purpose, reduction: Reduction) -> CostClass:
        has_overflowed = self._cache.needs_several_passes(reduction)
        if has_overflowed or reduction.record_count >= MIN_PARTITIONED_RECORD_COUNT:
            return "partitioned"  # a whole index of that size is as slow to reduce
        if reduction.record_count < SMALL_RECORD_COUNT:
            # The first reads of a large run are as frequent as the later ones, on the same reducer.
            expected_count = reduction.selections[0].config.expected_workers or 0
            is_large = purpose == "poll" and expected_count >= SMALL_RECORD_COUNT
            return "indexed" if is_large else "small"
        return "unindexed" if self._cache.needs_build(reduction) else "indexed"

    async def run_method(
        self, reduction: Reduction, method: Callable[[list[RecordColumns]], Rounds[T]]
    ) -> T:
        if reduction.partition_count == 1:  # one thread for all rounds: a handoff waits for a core
            async with self._cache.use_record_sets(reduction) as record_sets:
                snapshot = combine_snapshots([item.snapshot for item in record_sets])
                rounds = method([item.columns for item in record_sets])
                is_summing = self._cache.has_outdated_sums(reduction)
                return await run_method_in_thread(rounds, snapshot, has_long_locks=is_summing)
        mapped_files: dict[bytes, Endpoint] = {}
        try:
            # Round 0 has no query. It makes all partitions index their missing batches at once.
            columns, _ = await asyncio.gather(
                self._cache.read_indexes(reduction, 0, RunIndex.build_columns),
                self._run_round(reduction, 0, [], mapped_files),
            )
            return await self._run_tree_rounds(reduction, add_pauses(method(columns)), mapped_files)
        finally:
            await self._tree.release_snapshots(reduction)

    async def run_paired_method(
        self, reduction: Reduction, method: Callable[[list[RecordColumns]], Rounds[T]]
    ) -> T:
        """Index two runs side by side if both have scores, and otherwise into one index.

        In the second case, `method` also gets the columns of their union.
        """

        def run_if_scored(columns: list[RecordColumns]) -> Rounds[tuple[T, ...]]:
            return () if needs_union(*columns) else ((yield from method(columns)),)

        may_have_scores = await self.may_have_scores(reduction)
        if may_have_scores and (values := await self.run_method(reduction, run_if_scored)):
            return values[0]
        return await self.run_method(replace(reduction, is_joint=True), method)

    async def may_have_scores(self, reduction: Reduction) -> bool:
        """Return whether the index or the first record of the first selection has scores."""
        part = max(reduction.selections[0].parts, key=lambda part: bool(part.batches))
        first_batch = next(split_batches(part.batches, 1))
        return self._cache.has_scores(reduction) or await self._reader.read_stream(
            part, first_batch, _starts_with_scores
        )

    async def _run_tree_rounds(
        self, reduction: Reduction, rounds: Rounds[T], mapped_files: dict[bytes, Endpoint]
    ) -> T:
        step = await asyncio.to_thread(_advance_rounds, rounds, None)
        round_indexes = itertools.count(1)
        while isinstance(step, list):
            answers, _ = await self._run_round(reduction, next(round_indexes), step, mapped_files)
            step = await asyncio.to_thread(_advance_rounds, rounds, answers)
        await self._tree.verify_mapped_files(mapped_files)
        return step

    def _run_round(
        self,
        reduction: Reduction,
        round_index: int,
        queries: list[Query],
        mapped_files: dict[bytes, Endpoint],
        *,
        lists_shared_evidence: bool = False,
    ) -> Awaitable[tuple[list[Any], list[SharedKey]]]:
        request = AnswerRound(
            reduction,
            list(range(reduction.partition_count)),
            self._fan_in,
            round_index,
            encode_value(queries),
            lists_shared_evidence,
        )
        return self._tree.run_round(request, queries, mapped_files)

    async def read_index(
        self, selection: Selection, read: Callable[[RunIndex, RecordOrder], T]
    ) -> T:
        read_root = functools.partial(self._cache.read_indexes, partition=0, read=read)
        [value] = await self.run_reduction("seal", selection.config, [selection], read_root)
        return value


def _starts_with_scores(files: StreamFiles) -> bool:
    records = (stored for buffer in files.iterate_buffers() for stored in split_records(buffer))
    return any(split_sections(stored).scores for stored in itertools.islice(records, 1))


def _compute_priority(purpose: Purpose, record_count: int) -> float:
    size_seconds = min(PRIORITY_DELAY_SECONDS_PER_RECORD * record_count, MAX_PRIORITY_DELAY_SECONDS)
    return time.time() + size_seconds + (0 if purpose == "seal" else READ_PRIORITY_DELAY_SECONDS)


def store_temporarily(values: dict[K, T], key: K, value: T, expiry_seconds: float) -> None:
    values[key] = value
    asyncio.get_running_loop().call_later(expiry_seconds, values.pop, key, None)


def _advance_rounds(rounds: Rounds[T], answers: list[Any] | None) -> list[Query] | T:
    """Return the method's next queries, or its return value."""
    try:
        return next(rounds) if answers is None else rounds.send(answers)
    except StopIteration as stop:
        value: T = stop.value
        return value
