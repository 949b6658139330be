"""One round of the reduce: queries go down a tree of reducers, and their answers come back.

The tree knows no query's type. The method defines the queries, and how answers merge.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

import msgspec

from forkline.errors import CorruptDataError, StorageFullError, UnavailableError
from forkline.pooling.pool import answer_queries
from forkline.pooling.queries.evidence_queries import Query, merge_answers
from forkline.pooling.surveys.shared_evidence import SharedKey, find_shared_evidence
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.partitions.query_codec import decode_value, encode_value
from forkline.reduce.reducer_messages import (
    AnswerRound,
    EncodedValue,
    PartitionAnswer,
    PartitionSums,
    Reduction,
    ReleaseSnapshots,
    RoundTag,
    VerifyFiles,
)
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION
from forkline.rpc.transport import Endpoint, Transport

RELEASE_TIMEOUT_SECONDS = 60
MAX_VERIFICATION_SILENCE_SECONDS = 10
_METHOD_VERSIONS = f"{METHOD_VERSION} {SCORE_METHOD_VERSION}"


class TreeNode:
    """A reducer's part in the trees of all runs."""

    def __init__(
        self, endpoint: Endpoint, transport: Transport, cache: IndexCache, dispatcher: Dispatcher
    ) -> None:
        self._endpoint = endpoint
        self._cache = cache
        self._transport = transport
        self._dispatcher = dispatcher

    async def run_round(
        self, request: AnswerRound, queries: Sequence[Query], mapped_files: dict[bytes, Endpoint]
    ) -> tuple[list[Any], list[SharedKey]]:
        """Return the answers to the `queries` of `request`, and its candidates for shared evidence.

        Each pass of the tree asks every reducer for one partition, and is merged before the next.
        A round begins with the last pass of the previous one, whose indexes are still in memory.
        Adds the files that the answers have read to `mapped_files`, for `verify_mapped_files`.
        """
        pass_size = self._cache.count_reducers(request.reduction.selections[0].stream)
        merged: list[list[Any]] = []
        shared_evidence: list[SharedKey] = []
        previous: list[PartitionSums] = []
        starts = range(0, len(request.partitions), pass_size)
        for start in starts[::-1] if request.round_index % 2 else starts:
            partitions = request.partitions[start : start + pass_size]
            sums = merge_sums([*previous, await self._run_pass(request, partitions)])
            previous = [PartitionSums(sums.tag, {})]
            mapped_files.update(sums.mapped_files)
            merged = [await asyncio.to_thread(merge_partitions, queries, merged, sums)]
            for answer in sums.answers.values():
                shared_evidence += answer.shared_evidence
        return merged[0], shared_evidence

    async def _run_pass(self, request: AnswerRound, partitions: list[int]) -> PartitionSums:
        try:
            return await self.answer_round(msgspec.structs.replace(request, partitions=partitions))
        except UnavailableError as error:  # without its details, so that another root is tried
            raise UnavailableError(str(error)) from None

    async def answer_round(self, request: AnswerRound) -> PartitionSums:
        """Return the sums of every partition in `request.partitions`."""
        calls = [
            asyncio.create_task(self._call_subtree(request, subtree))
            for subtree in split_subtrees(request.partitions[1:], request.fan_in)
        ]
        try:
            return merge_sums(await asyncio.gather(self._answer_own_partition(request), *calls))
        finally:
            for call in calls:  # but not the own partition, whose thread needs its index locked
                call.cancel()

    async def _call_subtree(self, request: AnswerRound, partitions: list[int]) -> PartitionSums:
        try:
            return await self._dispatcher.call_reducer(
                request.reduction.selections[0].stream,
                partitions[0] + request.reduction.root_offset,
                msgspec.structs.replace(request, partitions=partitions),
                PartitionSums,
            )
        except (UnavailableError, StorageFullError) as error:
            raise type(error)(str(error), has_tried_all_replicas=True) from None

    async def verify_mapped_files(self, mapped_files: dict[bytes, Endpoint]) -> None:
        """Raise unless the files that the rounds of a reduce have read are undamaged."""

        async def verify_reducer(endpoint: Endpoint) -> None:
            request = VerifyFiles([key for key, item in mapped_files.items() if item == endpoint])
            await self._dispatcher.call_while_responsive(
                endpoint, request, type(None), MAX_VERIFICATION_SILENCE_SECONDS
            )

        await asyncio.gather(*map(verify_reducer, set(mapped_files.values())))

    async def release_snapshots(self, reduction: Reduction) -> None:
        """Tell every reducer that may have taken part in a reduce that it has ended."""
        stream, endpoints = reduction.selections[0].stream, set()
        for partition in range(reduction.partition_count):
            position = partition + reduction.root_offset
            endpoints.update(await self._dispatcher.list_reducers(stream, position))
        request = ReleaseSnapshots(reduction)
        for endpoint in endpoints:
            self._transport.call(endpoint, request, type(None), RELEASE_TIMEOUT_SECONDS)
        await self.release_own_snapshots(request)

    async def release_own_snapshots(self, request: ReleaseSnapshots) -> None:
        self._cache.reservations.release_reduction(request.reduction)

    async def _answer_own_partition(self, request: AnswerRound) -> PartitionSums:
        reduction, partition = request.reduction, request.partitions[0]
        mapped_files: dict[bytes, Endpoint] = {}
        if request.lists_shared_evidence:
            [(digest, shared_evidence)] = await self._cache.read_indexes(
                reduction,
                partition,
                lambda index, order: (order.digest, find_shared_evidence(index, order)),
            )
            answer = PartitionAnswer(encode_value([]), shared_evidence)
        else:
            async with self._cache.use_snapshot(reduction, partition) as (
                digest,
                snapshot,
                file_ids,
            ):
                answer = await asyncio.to_thread(_answer_queries, snapshot, request.queries)
            mapped_files = dict.fromkeys(file_ids, self._endpoint)
        tag = RoundTag(digest, _METHOD_VERSIONS, request.round_index)
        return PartitionSums(tag, {partition: answer}, mapped_files)


def split_subtrees(partitions: list[int], fan_in: int) -> list[list[int]]:
    """Divide `partitions` among at most `fan_in` subtrees of nearly equal size."""
    return [partitions[first::fan_in] for first in range(min(fan_in, len(partitions)))]


def merge_sums(messages: Sequence[PartitionSums]) -> PartitionSums:
    """Return the map union. A partition's sums are a function of the tag, so copies are equal."""
    tags = {message.tag for message in messages}
    if len(tags) != 1:
        raise CorruptDataError(f"reducers disagree on the record set, method or round: {tags}")
    answers = {key: answer for message in messages for key, answer in message.answers.items()}
    files = {key: item for message in messages for key, item in message.mapped_files.items()}
    return PartitionSums(tags.pop(), answers, files)


def merge_partitions(
    queries: Sequence[Query], earlier: list[list[Any]], message: PartitionSums
) -> list[Any]:
    """Return the answer to each query over the `earlier` answers and those of `message`."""
    parts = [decode_value(message.answers[key].answers) for key in sorted(message.answers)]
    return [
        merge_answers(query, items) for query, *items in zip(queries, *earlier, *parts, strict=True)
    ]


def _answer_queries(snapshot: Any, queries: EncodedValue) -> PartitionAnswer:
    return PartitionAnswer(encode_value(answer_queries(snapshot, decode_value(queries))), [])
