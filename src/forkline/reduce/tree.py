"""One round of the reduce: queries go down a tree of reducers, and integer sums come back."""

import asyncio
import functools
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from forkline.errors import CorruptDataError
from forkline.pooling.evidence_snapshot import EvidenceSnapshot
from forkline.pooling.queries import DistinctQuery, Integers, OverlapQuery, Query
from forkline.pooling.run_index import RecordOrder, RunIndex
from forkline.pooling.shared_evidence import find_shared_evidence
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.index_cache import IndexCache, IndexKey
from forkline.reduce.memo import Memo
from forkline.reduce.messages import (
    AnswerRound,
    EncodedQuery,
    PartitionAnswer,
    PartitionSums,
    ReleaseSnapshot,
    RoundTag,
)
from forkline.replication.reducers import Selection
from forkline.results import METHOD_VERSION
from forkline.rpc.transport import Transport
from forkline.schema import MAX_PARTITION_COUNT

# Frees the snapshots of a root that failed before it released them.
SNAPSHOT_EXPIRY_SECONDS = 60


class TreeNode:
    """A reducer's part in the trees of all runs."""

    def __init__(self, transport: Transport, cache: IndexCache, dispatcher: Dispatcher) -> None:
        self._cache = cache
        self._transport = transport
        self._dispatcher = dispatcher
        self._snapshots: Memo[tuple[str, EvidenceSnapshot]] = Memo(
            SNAPSHOT_EXPIRY_SECONDS, MAX_PARTITION_COUNT
        )

    async def answer_round(self, request: AnswerRound) -> PartitionSums:
        """Return the sums of every partition in `request.partitions`."""
        calls = [
            self._dispatcher.call_reducer(
                request.selection.stream,
                subtree[0],
                msgspec.structs.replace(request, partitions=subtree),
                PartitionSums,
            )
            for subtree in split_subtrees(request.partitions[1:], request.fan_in)
        ]
        return merge_sums(await asyncio.gather(self._answer_own_partition(request), *calls))

    async def release_snapshots(self, selection: Selection, partition_count: int) -> None:
        """Tell every reducer that may have taken part in a reduce that it has ended."""
        for partition in range(partition_count):
            request = ReleaseSnapshot(selection, partition_count, partition)
            for endpoint in await self._dispatcher.list_reducers(selection.stream, partition):
                self._transport.call(endpoint, request, type(None), SNAPSHOT_EXPIRY_SECONDS)

    async def release_snapshot(self, request: ReleaseSnapshot) -> None:
        selection = request.selection
        key = IndexKey(selection.stream.stream_id, request.partition, request.partition_count)
        self._snapshots.discard_value((key, selection.compute_key()))

    async def _answer_own_partition(self, request: AnswerRound) -> PartitionSums:
        selection, partition = request.selection, request.partitions[0]
        key = IndexKey(selection.stream.stream_id, partition, request.partition_count)
        if request.lists_shared_evidence:
            digest, answer = await self._cache.read_index(key, selection, _list_shared_evidence)
        else:
            digest, snapshot = await self._snapshots.get(
                (key, selection.compute_key()),
                functools.partial(self._cache.read_index, key, selection, _take_snapshot),
            )
            self._cache.mark_used(key)
            answer = await asyncio.to_thread(_answer_queries, snapshot, request.queries)
        tag = RoundTag(digest, METHOD_VERSION, request.round_index)
        return PartitionSums(tag, {partition: answer})


def split_subtrees(partitions: list[int], fan_in: int) -> list[list[int]]:
    """Divide `partitions` among at most `fan_in` subtrees of nearly equal size."""
    return [partitions[first::fan_in] for first in range(min(fan_in, len(partitions)))]


def merge_sums(messages: Sequence[PartitionSums]) -> PartitionSums:
    """Return the map union. A partition's sums are a function of the tag, so copies are equal."""
    tags = {message.tag for message in messages}
    if len(tags) != 1:
        raise CorruptDataError(f"reducers disagree on the record set, method or round: {tags}")
    answers = {key: answer for message in messages for key, answer in message.answers.items()}
    return PartitionSums(tags.pop(), answers)


def add_sums(queries: Iterable[Query], message: PartitionSums) -> list[Integers]:
    """Return the answer to each query: the sum over all partitions."""
    totals = [
        np.zeros(query.weights.shape if isinstance(query, OverlapQuery) else 2, np.int64)
        for query in queries
    ]
    for answer in message.answers.values():
        for total, sums in zip(totals, answer.sums, strict=True):
            total += np.frombuffer(sums, "<i8").reshape(total.shape)
    return totals


def encode_query(query: Query) -> EncodedQuery:
    if isinstance(query, DistinctQuery):
        return EncodedQuery(None, query.values.shape, _encode_array(query.values), None)
    assert isinstance(query, OverlapQuery)
    groups = None if query.groups is None else _encode_array(query.groups)
    return EncodedQuery(query.view, query.weights.shape, _encode_array(query.weights), groups)


def _encode_array(array: Integers) -> bytearray:
    return bytearray(np.ascontiguousarray(array, "<i8").data)


def _decode_query(encoded: EncodedQuery) -> Query:
    values = np.frombuffer(encoded.values, "<i8").reshape(encoded.shape)
    if encoded.view is None:
        return DistinctQuery(values)
    groups = None if encoded.groups is None else np.frombuffer(encoded.groups, "<i8")
    return OverlapQuery(encoded.view, values, groups)


def _answer_queries(snapshot: EvidenceSnapshot, queries: list[EncodedQuery]) -> PartitionAnswer:
    sums = [snapshot.answer_query(_decode_query(query)).tobytes() for query in queries]
    return PartitionAnswer(sums, [])


def _list_shared_evidence(index: RunIndex, order: RecordOrder) -> tuple[str, PartitionAnswer]:
    return order.digest, PartitionAnswer([], find_shared_evidence(index, order))


def _take_snapshot(index: RunIndex, order: RecordOrder) -> tuple[str, EvidenceSnapshot]:
    return order.digest, index.take_snapshot(order)
