"""One round of the reduce: queries go down a tree of reducers, and their answers come back.

The tree knows no query's type. The method defines the queries, and how answers merge.
"""

import asyncio
import functools
from collections.abc import Sequence
from typing import Any

import msgspec

from forkline.errors import CorruptDataError
from forkline.pooling.index.pair_snapshot import PairSnapshot
from forkline.pooling.pool import answer_queries
from forkline.pooling.queries import Query, merge_answers
from forkline.pooling.shared_evidence import find_shared_evidence
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.index_cache import IndexCache
from forkline.reduce.memo import Memo
from forkline.reduce.query_codec import decode_value, encode_value
from forkline.reduce.reducer_messages import (
    AnswerRound,
    EncodedValue,
    PartitionAnswer,
    PartitionSums,
    Reduction,
    ReleaseSnapshot,
    RoundTag,
)
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION
from forkline.rpc.transport import Transport
from forkline.schema import MAX_PARTITION_COUNT

# Frees the snapshots of a root that failed before it released them.
SNAPSHOT_EXPIRY_SECONDS = 60
_METHOD_VERSIONS = f"{METHOD_VERSION} {SCORE_METHOD_VERSION}"


class TreeNode:
    """A reducer's part in the trees of all runs."""

    def __init__(self, transport: Transport, cache: IndexCache, dispatcher: Dispatcher) -> None:
        self._cache = cache
        self._transport = transport
        self._dispatcher = dispatcher
        self._snapshots: Memo[tuple[str, Any]] = Memo(SNAPSHOT_EXPIRY_SECONDS, MAX_PARTITION_COUNT)

    @property
    def is_idle(self) -> bool:
        """Whether this reducer holds no partition of a reduce in progress."""
        return not self._snapshots

    async def answer_round(self, request: AnswerRound) -> PartitionSums:
        """Return the sums of every partition in `request.partitions`."""
        calls = [
            self._dispatcher.call_reducer(
                request.reduction.selections[0].stream,
                subtree[0],
                msgspec.structs.replace(request, partitions=subtree),
                PartitionSums,
            )
            for subtree in split_subtrees(request.partitions[1:], request.fan_in)
        ]
        return merge_sums(await asyncio.gather(self._answer_own_partition(request), *calls))

    async def release_snapshots(self, reduction: Reduction) -> None:
        """Tell every reducer that may have taken part in a reduce that it has ended."""
        stream = reduction.selections[0].stream
        for partition in range(reduction.partition_count):
            request = ReleaseSnapshot(reduction, partition)
            for endpoint in await self._dispatcher.list_reducers(stream, partition):
                self._transport.call(endpoint, request, type(None), SNAPSHOT_EXPIRY_SECONDS)

    async def release_snapshot(self, request: ReleaseSnapshot) -> None:
        self._snapshots.discard_value((request.reduction.compute_key(), request.partition))

    async def _answer_own_partition(self, request: AnswerRound) -> PartitionSums:
        reduction, partition = request.reduction, request.partitions[0]
        if request.lists_shared_evidence:
            [(digest, shared_evidence)] = await self._cache.read_indexes(
                reduction,
                partition,
                lambda index, order: (order.digest, find_shared_evidence(index, order)),
            )
            answer = PartitionAnswer(encode_value([]), shared_evidence)
        else:
            digest, snapshot = await self._snapshots.get(
                (reduction.compute_key(), partition),
                functools.partial(self._take_snapshot, reduction, partition),
            )
            self._cache.mark_used(reduction, partition)
            answer = await asyncio.to_thread(_answer_queries, snapshot, request.queries)
        tag = RoundTag(digest, _METHOD_VERSIONS, request.round_index)
        return PartitionSums(tag, {partition: answer})

    async def _take_snapshot(self, reduction: Reduction, partition: int) -> tuple[str, Any]:
        parts = await self._cache.read_indexes(
            reduction, partition, lambda index, order: (order.digest, index.take_snapshot(order))
        )
        digests, snapshots = zip(*parts, strict=True)
        return " ".join(digests), combine_snapshots(snapshots)


def combine_snapshots(snapshots: Sequence[Any]) -> Any:
    """Return what answers the queries of a reduction, given `read_indexes` of its snapshots."""
    return snapshots[0] if len(snapshots) == 1 else PairSnapshot(*snapshots)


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


def merge_partitions(queries: Sequence[Query], message: PartitionSums) -> list[Any]:
    """Return the answer to each query over all partitions."""
    partitions = [decode_value(message.answers[key].answers) for key in sorted(message.answers)]
    return [
        merge_answers(query, answers) for query, *answers in zip(queries, *partitions, strict=True)
    ]


def _answer_queries(snapshot: Any, queries: EncodedValue) -> PartitionAnswer:
    return PartitionAnswer(encode_value(answer_queries(snapshot, decode_value(queries))), [])
